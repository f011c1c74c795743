# `handover end` failed if an attach began during the command

Status: fixed

Found by a model that ran the black-box tests with randomly paused servers.

**Symptom.** `test_handover_moves_the_grant` failed with `a client of volume volume0 is attaching; run the command again`, right after the source VM's exit.

**Cause.** The command waited for an attach in progress, and then inspected the volume again to change its record. The exit of a VM starts an epoch, and one that began between the two inspections made the command fail.

**Fix.** The command repeats both steps, up to five times.

**Test.** `ConfinedVmTest.EndOfAHandoverWaitsForAnAttachThatBeginsMeanwhile`.
