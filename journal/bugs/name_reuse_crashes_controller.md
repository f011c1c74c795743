# Reusing a volume's name during a drain crashed the controller

Status: fixed

**Found by** a model that tested backup and restore.

**Symptom.** The leading controller died of SIGSEGV when a volume was deleted and created again while its move was queued.

**Cause.** A queued move identified its volume by name and generation. A new volume of that name also has generation 1, so
the move started with a replica id that the layout did not list, and `VolumeRepair::Run` dereferenced the null member. A restore
of etcd can likewise give one generation other members.

**Fix.** A queued repair or move keeps the hash of its layout, which covers the volume id and the members, and its placement is
used only if the hash still matches. `VolumeRepair` also checks that the member exists. The scheduler's other uses of a name
are retry times, and adoptions that compare the volume id.

**Cost.** None.

**Test.** `NodeAdminTest.QueuedMoveIsNotAppliedToAnotherVolumeOfItsName`.
