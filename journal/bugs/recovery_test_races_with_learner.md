# A test of a forced recovery raced with the controller

Status: fixed

Found by a model that ran the whole suite.

**Symptom.** `test_outdated_block_does_not_refuse_the_recovery` failed once with `the replicas of volume volume0 have changed; run force-recover again`.

**Cause.** The controller added a learner for the lost disk between the command's plan and its second reading of the replicas. The command refuses a plan whose record has changed, as in release 0.4.

**Fix.** The test waits for that learner before it runs the command. Its assertions are unchanged.

**Test.** The test itself.
