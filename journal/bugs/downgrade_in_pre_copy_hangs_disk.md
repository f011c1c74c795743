# A gateway that returns to 0.2 during pre-copy hangs the vhost-user disk

Status: fixed

Found by a model that tested clients.

**Symptom.** Before the switch, the source's gateway is restarted with release 0.2 during a migration. The running guest's disk
then serves nothing, also after the migration is cancelled.

**Cause.** This release sets `kUsedFlagUnsyncedLog` in the used ring at format version 2 too. Release 0.2 reads that bit as 16,384
reordered completions, cannot determine the unfinished requests, and closes each connection.

**Fix.** A gateway sets the bit only once it has read format version 3 from etcd, which it polls every 2 s until then. The rings have no other
field that 0.2 ignores and QEMU migrates. Cost: before the switch, a migration that completes without its gateway can
[lose pages](restart_in_precopy_corrupts_guest_memory.md) unnoticed, as in 0.2.

**Test.** `test_disk_works_after_a_gateway_restart_in_pre_copy` in `tests/cluster/test_mixed_release_vms.py`.
