# A read-only VM beside another gateway's loses its grant

Status: fixed

**Resolution.** A read-only VM is now a holder in the ownership record, like any other VM ([design](../guest-versions.md)). Tested
by `test_each_reader_keeps_its_grant` in `tests/cluster/test_confined_vms.py`. The rest of this file describes the earlier design
and its tests.

Found by a model that tested clients.

**Symptom.** Two VMs on one confined gateway read a volume. One migrates, and `handover end` succeeds. The new gateway then loses its grant while a VM
there uses the volume, and that VM's requests wait. That happens in two ways, on either front end:

- `volume detach --from` the new gateway exits 0 without `--force`. The manual says that it refuses while the gateway has a client.
- Another VM starts on the new gateway and reads the volume, and then the migrated VM exits. The controller settles the handover as cancelled.
  The manual says that the handover's grant admits no further VM.

**Cause.** These VMs read [as a standby](shared_read_only_migration_hangs.md), which has neither a claim nor a record, so `IsUsedByGateway` is false.
`CheckNoPendingHandover` covers such a client only while the handover is open. `ReadReadOnlyVms` counts only a VM that was listed under the
handover's generation, and `HasUnsettledGrant` refuses only a VM that may write.

**Fix.** No fix has been tried yet. The gateway's record lists its read-only VMs, so both decisions could count them.

**Test.** `tests/cluster/test_shared_read_only_volume.py`. The triggers of its two tests of grants are expected to fail.
