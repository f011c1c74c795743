# A gateway that returns to 0.2 during pre-copy hangs the vhost-user disk

Status: open

Found by a model that tested clients.

**Symptom.** Before the switch, the source's gateway is restarted with release 0.2 during a migration. The running guest's disk
then serves nothing, also after the migration is cancelled.

**Cause.** This release sets `kUsedFlagUnsyncedLog` in the used ring at format version 2 too. Release 0.2 reads that bit as 16,384
reordered completions, cannot determine the unfinished requests, and closes each connection.

**Fix.** No fix has been tried yet. One option: set the bit only after the switch, at the cost of its protection until then.

**Test.** `test_disk_works_after_a_gateway_restart_in_pre_copy` in `tests/cluster/test_mixed_release_vms.py`, which is expected to fail.
