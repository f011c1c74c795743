# A drain waits forever for a deferred block whose last copy is damaged

Status: fixed

Found by a model that read the code of [deferred blocks](known31_resync_waits.md), and shown in the simulator.

**Symptom.** B defers a block that is damaged on A. C returns, and has it damaged too. No move of the volume finishes, and `force-recover`
refuses, because all three replicas answer.

**Cause.** A learner [waited for every deferred block](unreadable_voter_replaced_with_last_copy.md), because it could not tell a read error
from damage.

**Fix.** It waits for a deferred block only while a voter has not answered for it. If each has read the block
[without an error](read_error_in_drain_loses_block.md) and found it damaged, no copy is left to lose.

**Test.** `ResyncDamageTest.S9DrainEndsIfTheLastCopyOfADeferredBlockIsDamaged`.
