# `safe-to-stop` approved two replicas of a volume that was being moved

Status: fixed

**Found by** a model that tested upgrades and maintenance.

**Symptom.** Two operators were told to stop a voter's node and the learner's. The move then completed, and the volume had no quorum.

**Cause.** `safe-to-stop` ignored learners, and only the start of a move looked at maintenances.

**Fix.** An intact voter is not replaced while another member's node is in maintenance. `safe-to-stop` refuses if the learner and a voter that stays could both be stopped.

**Cost.** A move waits for the end of the maintenance.

**Test.** `NodeAdminTest.MoveNeitherCompletesInAMaintenanceNorHidesItsLearnerFromAStop`.
