# A node exits, and needs an operator, where it could wait

Status: partly fixed

Found by the models that built and checked walbd, and recorded in its manual or journal.

**Symptom.** A node exits if its only disk is full or failing at the start, or if it has an old disk and etcd
is restored twice. A node with no store that it can open exits. So does one with an old disk when etcd is
restored from an earlier and then a later backup.

**Cause.** These exits are deliberate, and nothing but a service manager retries.

**Fix.** A store that finds no space for its format is reported as failed, and tries again until there is space.

**What remains.** The other exits. An I/O error is retried three times, and the node's unit then restarts it.

**Tests.** `test_blank_store_on_a_full_file_system_is_formatted_once_space_is_free`. For a disk that fails its writes,
`tests/reproductions/store/full_disk_at_first_start.py`, which is expected to fail.
