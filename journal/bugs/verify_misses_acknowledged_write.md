# `verify` said "identical" although a replica lacked a write

Status: fixed

A model that tested backups found it. It took a gateway that died directly after an acknowledgement, a node that had missed
the write, and no controller.

**Cause.** The blocks were compared at the highest commit seq that a replica knew. The write was above it, because its commit
mark had never arrived.

**Fix.** The command first waits until each replica's log has the newest entry that any had at its start. After 30 s it fails and
names the replica.

**Tests.** `VerificationTest.ReplicaThatLacksAnUncommittedEntryIsAnError` and `WaitsForAReplicaThatCatchesUp`.
