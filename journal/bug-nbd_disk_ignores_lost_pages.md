# A guest that has lost pages in a migration keeps its NBD disks

Status: open

Found by a model that tested clients.

**Symptom.** A VM has one vhost-user disk and one NBD disk. A read of the first completes during pre-copy, the source's gateway is
killed, and the switchover starts before it has returned. The migration completes, and on the destination the read's buffer has its old
content. The NBD disk is served, so a copy from the first disk to the second stores that content. QEMU 7.2 and 10.0 behave alike.

**Cause.** Only the vhost-user server knows of [lost pages](bug-restart_in_precopy_corrupts_guest_memory.md). It sets
`ExportClient::has_lost_pages` for its own devices. The same process's NBD disks attached before the migration, and nothing checks them again.

**Fix.** No fix has been tried yet. One option: let `VmTracker` close and refuse every disk of such a process. An NBD write may still
precede the start of the vhost-user queues, and disks of other back ends stay unprotected.

**Test.** `tests/cluster/test_mixed_disks_in_pre_copy.py`, which is expected to fail. QEMU's monitor does the guest's write there.
