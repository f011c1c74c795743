# An interrupted forced detach makes an attach wait for a controller

Status: fixed

Found by the models that built and checked walbd, and recorded in its manual or journal.

**Symptom.** After an interrupted `takeover` or `detach --force`, a confined gateway's attach waits for a
controller. One replica alone records a VM of a gateway without a grant. The failed command can also take
effect later.

**Cause.** The other replicas do not accept that record from a confined gateway.

**Fix.** A replica whose record names a gateway without a grant signs those names with the layout key, for the volume and the epoch
that it promises. The writer passes that `OwnershipProof` on, and the other replicas accept the names in that epoch. So a gateway
can copy a name between replicas, and still cannot invent one. Three earlier fixes were [rejected](../simulator.md).

**Cost.** Two message extensions, which are absent in all other attaches. While the gateway or a replica runs release 0.2, the session
still yields to a controller. An interrupted command can still take effect later, like any unacknowledged write to a quorum.

**Tests.** `ConfinedVmTest.RecordThatNamesAGatewayWithoutAGrantCommitsWithoutAController` and
`ConfinementTest.OwnershipProofIsValidOnlyForItsNamesVolumeAndEpoch`. Only the simulator has shown the bug, first with seed 2196789,
because an attach must stop between two replicas' replies.
