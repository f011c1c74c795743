# A node exits, and needs an operator, where it could wait

Status: partly fixed

Found by the models that built and checked walbd, and recorded in its manual or journal.

**Symptom.** A node exits if its only disk is full or failing at the start, or if it has an old disk and etcd
is restored twice. A node with no store that it can open exits. So does one with an old disk when etcd is
restored from an earlier and then a later backup.

**Cause.** These exits are deliberate, and nothing but a service manager retries.

**Fix.** A store that finds no space for its format, or whose device fails a request at the start, is reported as failed. The node
tries again until it succeeds. A path that cannot be opened is still an error, because the cause is usually the configuration.

A store that fails between its opening and its first request, as when it records its holder, is opened again in the same way. It serves only
once that boot count is published.

**What remains.** The exit after two restores. The later backup has a claim that outranks the node's own, as that of a second
process with a copy of the disk would. The store must stop for that, and only a restart opens it again.

**Failed attempt.** If the claim had the node's name and address, the node waited for a lease to expire, and started again if nothing kept its
liveness key. That was reverted, because [a superseded clone also started again](superseded_clone_starts_again.md).

**Tests.** `test_blank_store_on_a_full_file_system_is_formatted_once_space_is_free`,
`NodeTest.NodeWaitsForItsOnlyDiskAfterWriteErrorsAtItsStart`, `NodeTest.NodeServesAfterAnErrorOfAnyOneWriteOrSyncOfItsStart` and
for the restores `tests/reproductions/store/full_disk_at_first_start.py`, which is expected to fail.
