# A migrated VM could not plug its vhost-user disk again

Status: fixed

Found by a model that tested [an attempt to refuse restored guests](known1_restored_nbd_vm_returns.md), which caused it.

**Symptom.** After a correct handover, a VM unplugs its vhost-user disk and plugs the free volume again. The gateway refuses it for good, as a restored guest.

**Cause.** The attempt required a handover for every vhost-user disk in the command line of a QEMU with `-incoming`. The gateway forgets an unplugged
vhost-user disk, so the new one looked like the one that the guest had arrived with.

**Fix.** The attempt was reverted, because this needs only plain use.

**Test.** `tests/cluster/test_migrated_vm_replug_vhost_user.py`.
