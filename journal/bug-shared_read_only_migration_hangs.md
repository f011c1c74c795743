# A VM that shares a read-only volume loses it by a migration

Status: open

Found by a model that tested clients.

**Symptom.** Two VMs on one gateway read a read-only volume. One migrates under a handover, on either front end, and reads on its
new host. `handover end` succeeds without a warning. From then on the migrated VM's requests wait, until the other VM has
left the first gateway. `volume info` lists it as waiting.

**Cause.** Readers own a volume through one gateway. The destination reads as a standby while the handover is open. At its end,
`StandbyWriter::LeaveStandby` attaches as an ordinary client, and the session of the remaining VM refuses that.
Neither `CheckHandoverMayStart` nor `EndHandover` counts the source gateway's readers.

**Fix.** No fix has been tried yet. One option: keep a read-only destination in standby while the owner is read-only too. Another:
refuse `handover start` while the source's gateway lists more than one reader.

**Test.** `test_migrated_read_only_vm_keeps_its_disk` in `tests/cluster/test_read_only_vm_lifecycle.py`, which is expected to fail.
