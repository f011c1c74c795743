# `force-recover` refuses when suspect copies fill the stores

Status: open

Found by a model that tested repair and recovery.

**Symptom.** `force-recover` refuses if two suspect copies fill over half of their stores. The volume has a
current copy and stays unavailable. The error does not mention the suspect copies.

**Cause.** `PlaceNewReplicas` cannot reuse a suspect replica's blocks, as a repair can.

**Fix.** No fix has been tried yet. One option: reuse them, and say so in the command's statement.

**Test.** `tests/reproductions/leads/recovery_refused_beside_suspect_copies.py`, which is expected to fail.
