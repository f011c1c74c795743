# A learner that the controller added made `force-recover` fail

Status: fixed

Found by a model that ran the whole suite.

**Symptom.** `test_outdated_block_does_not_refuse_the_recovery` failed once with `the replicas of volume volume0 have changed; run force-recover again`. An operator who runs the command soon after a disk's loss can get the same error.

**Cause.** The controller added a learner for the lost disk between the command's plan and its second reading of the replicas. The command refused a plan whose record had changed.

**Fix.** The command makes a new plan, prints it and asks again, for up to five plans. It still fails if the new plan has another survivor, because `--yes` would then accept a loss that a node's brief absence has caused.

**Test.** `test_outdated_plan_is_replaced_only_for_the_same_survivor`.
