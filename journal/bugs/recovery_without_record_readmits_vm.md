# A VM continues after a forced recovery whose survivor has no ownership record

Status: fixed

Found by a model that tested the [fix for read-only VMs](read_only_vm_continues_after_recovery.md).

**Symptom.** A volume was last attached under release 0.1. After the switch, one node stops, and a VM starts and writes a block. The other two
disks are lost. After `force-recover`, the running VM attaches again and reads the block's earlier content, on NBD and on vhost-user.

**Cause.** The survivor's record has epoch 0. `ApplyForcedRecovery` clears `has_unrecorded_client`, but `UpdateRecord` in
`ownership_policy.cc` derives it again from the log's last session. `AdmitVm` then takes any VM that resumes for the client of release 0.1.

**Fix.** The recovery gives such a survivor an empty record, with the epoch that it promises. No writer uses that epoch. Before the switch a
store cannot save a record, and VMs are plain clients as in release 0.1.

**Cost.** None beyond that of any recovery: the VM must restart.

**Test.** `tests/cluster/test_recovery_without_ownership_record.py`.
