# A migrated VM cannot plug its NBD disk again after a gateway restart

Status: fixed

Found by a model that tested clients.

**Symptom.** The destination's gateway restarts during a migration. The migrated VM writes its NBD disk, unplugs it, and plugs it again.
The gateway refuses, because the volume "may have been written since", although it has had no other writer.

**Cause.** After a restart, an unplugged disk stays listed, and returns only if `known_writer_session_id` is the record's.
`VmTracker::Attach` sets that only if the record already names the VM. A destination becomes the owner later, without another attach.

**Fix.** When a destination becomes the owner, the gateway reads its session's id from the record.

**Test.** `test_disk_is_plugged_again_if_nothing_else_wrote` in `tests/cluster/test_vm_spurious_refusals.py`.
