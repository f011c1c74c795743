# `snapshot-load` resumes an outdated guest on an NBD disk

Status: fixed

Found by a model in [the independent check](../promise-check.md#attachments), on QEMU 7.2 and 10.

**Symptom.** With a `devices` list that omitted its writable NBD disk, a snapshot loaded after another client had written the volume, and the outdated guest used it.

**Cause.** The gateway assumed that QEMU reverts every writable NBD disk with the guest.

**Fix.** Such a disk is checked like any other, unless the volume holds a qcow2 image whose L1 table equals that of one of its internal snapshots. That is how a revert
leaves it. An omitted image that happens to be at another of its snapshots passes too.

**Cost.** `loadvm` reads the image's snapshot table and L1 tables.

**Test.** `test_snapshot_that_omits_the_disk_is_refused_after_another_writer` and `test_snapshot_loads_only_if_it_reverts_the_image_on_the_volume` in
`tests/cluster/test_vm_unchecked_states.py`.
