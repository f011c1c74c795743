# `volume detach` was refused right after a node's restart

Status: fixed

**Found by** a model that ran the simulator's scenarios after a change of their random sequence.

**Symptom.** With one node down and another just restarted, the detach of an idle volume failed after 2 s with `attached by a client that may be reconnecting`.

**Cause.** The command waited for the restarted node's reservation only if its first inspection showed one. Here only the later inspections did, and those wait for 2 s.
Why the first one missed it was not determined.

**Fix.** If the later inspections end with a reservation, the command waits for that too.

**Cost.** None.

**Test.** `ConfinedVmTest.P8DetachFailsIfAGrantCancelsIt`, depending on the seed.
