# A device class without room blocks a recovery

Status: fixed

Found by a model that tested the store.

**Symptom.** A class of three nodes lost two. `force-recover` needed two more nodes of that class, and `volume set --any-class` needed a quorum.

**Cause.** The recovery placed replicas only within the volume's class.

**Fix.** If the class has no room, the plan uses any store and says so. The volume keeps its class, so the controller moves the replicas back when it can.

**Cost.** The volume may run on slower devices meanwhile, of which `status` warns.

**Test.** `test_other_classes_are_used_only_if_the_class_has_no_room` in `tests/cluster/test_recovery_keeps_intact_copies.py`.
