# A VM that shares a read-only volume loses it by a migration

Status: fixed

**Resolution.** A read-only VM is now a holder in the ownership record, like any other VM ([design](../guest-versions.md)). Tested
by `test_one_of_two_readers_migrates` in `tests/cluster/test_vm_read_only.py`. The rest of this file describes the earlier design
and its tests.

Found by a model that tested clients.

**Symptom.** Two VMs on one gateway read a read-only volume. One migrates under a handover, on either front end, and reads on its
new host. `handover end` succeeds without a warning. From then on the migrated VM's requests wait, until the other VM has
left the first gateway. `volume info` lists it as waiting.

**Cause.** Readers own a volume through one gateway. The destination reads as a standby while the handover is open. At its end,
`StandbyWriter::LeaveStandby` attaches as an ordinary client, and the session of the remaining VM refuses that.
Neither `CheckHandoverMayStart` nor `EndHandover` counts the source gateway's readers.

**Fix.** A session of read-only VMs stays in standby while another client has the volume and no writer has attached. It attaches about 2 s after
that client has left.

**What remains.** Only a handover starts a standby. After a restart of either gateway, its VM waits until the other gateway's has exited.
No fix has been tried for that. It needs readers on two gateways to share a volume without a handover, while they still exclude writers.

**Test.** `test_migrated_read_only_vm_keeps_its_disk` in `tests/cluster/test_read_only_vm_lifecycle.py`. Its case with a restart is expected to fail.
