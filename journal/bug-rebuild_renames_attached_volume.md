# `catalog rebuild` renames a running VM's volume

Status: open

Found by a model that tested backup and restore.

**Symptom.** After an etcd restore, `catalog rebuild` can rename an attached volume whose name was reused. Its
VM loses the disk at the next gateway restart. The VM cannot reconnect, its attachment outlives it, and no
command renames the volume back.

**Cause.** The restored record of a deleted volume holds the name, so `AssignFreeNames` renames the live one.
The gateway finds a VM's volume only by name.

**Fix.** No fix has been tried yet. One option: refuse to rename an attached volume, and let the gateway look
it up by id.

**Test.** `tests/reproductions/backup/rebuild_renames_attached_volume.py`, which is expected to fail.
