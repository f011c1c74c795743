# A guest that has lost pages in a migration keeps its NBD disks

Status: partly fixed

Found by a model that tested clients.

**Symptom.** A VM has one vhost-user disk and one NBD disk. A read of the first completes during pre-copy, the source's gateway is
killed, and the switchover starts before it has returned. The migration completes, and on the destination the read's buffer has its old
content. The NBD disk is served, so a copy from the first disk to the second stores that content. QEMU 7.2 and 10.0 behave alike.

**Cause.** Only the vhost-user server knows of [lost pages](bug-restart_in_precopy_corrupts_guest_memory.md). It sets
`ExportClient::has_lost_pages` for its own devices. The same process's NBD disks attached before the migration, and nothing checks them again.

**Fix.** `VmTracker` ends the sessions of the process's writable NBD disks, and refuses all of its disks from then on.

**What remains.** The gateway learns of the loss when it handles the start of the vhost-user queues. An NBD write can precede that only if its volume's source has
already exited. A write right after `cont` then stored the outdated buffer in 4 of 16 runs. Disks of other back ends stay unprotected.

**Test.** `tests/cluster/test_mixed_disks_in_pre_copy.py`. QEMU's monitor does the guest's write there. Its case in which the destination
resumes as the owner races, and is expected to fail.
