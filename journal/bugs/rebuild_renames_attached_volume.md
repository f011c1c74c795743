# `catalog rebuild` renames a running VM's volume

Status: fixed

Found by a model that tested backup and restore.

**Symptom.** After an etcd restore, `catalog rebuild` can rename an attached volume whose name was reused. Its
VM loses the disk at the next gateway restart. The VM cannot reconnect, its attachment outlives it, and no
command renames the volume back.

**Cause.** The restored record of a deleted volume holds the name, so `AssignFreeNames` renames the live one.
The gateway finds a VM's volume only by name.

**Fix.** A volume with a connected client is never renamed, and takes the name first among several ids. The same holds for one with a
recorded VM, unless the name belongs to a volume that has replicas. Such a VM cannot reconnect in any case, and only a restored
record lets an operator end its attachment.

**Tests.** `CatalogRebuildTest.VolumeOfAVmIsNotRenamedForAnOutdatedRecord` and `VolumeWithAClientKeepsItsNameAmongSeveralIds`.

**Reproduction.** `catalog rebuild ID` now skips the attached volume while the outdated record has its name. The adapted
script repeats the command after it has deleted that record.
