# `force-recover` refuses when suspect copies fill the stores

Status: fixed

Found by a model that tested repair and recovery.

**Symptom.** `force-recover` refuses if two suspect copies fill over half of their stores. The volume has a
current copy and stays unavailable. The error does not mention the suspect copies.

**Cause.** `PlaceNewReplicas` cannot reuse a suspect replica's blocks, as a repair can.

**Fix.** If no placement exists and the survivor is current and undamaged, the suspect copies are deleted first, and the command's
statement says so. Their blocks are not reused, because a suspect log need not be a prefix of the survivor's. A diverged replica is kept.

**Cost.** If the survivor fails during that copy, no older copy is left.

**Test.** `ForcedRecoveryTest.SuspectCopiesGiveTheirSpaceOnlyIfNoOtherIsFree`.
