# Stores of release 0.2 drop the newer fields of the ownership record

Status: fixed

The bug needed a running cluster or a serving store below format version 3, which [no longer exist](../rolling-upgrade-floor.md).
The code and the tests that this file names were deleted with them.

Found by a model that tested the store.

**Symptom.** The gateways run this release, and the nodes 0.2, as in the manual's order of an upgrade.

- A read-only VM that attaches then cannot migrate within its host, even after the switch to format version 3. `handover start` says that the volume
  "is already attached by" that gateway, and a destination without a handover is refused. That migration needed no handover before the fix for
  [restored read-only VMs](restored_read_only_vm_returns.md).
- While the nodes run 0.2, a plain client can write between a source's exit and its destination's start. The destination attaches, and reads that write.

**Cause.** A store of 0.2 keeps only the fields of `OwnershipRecord` that it knows. `has_had_read_only_vm`, `has_ended_attachment` and
`outdated_handover_generation` are lost, and the reader's session does not restore the first after the nodes' upgrade. `CheckHandoverMayStart` relies
on the first, and `AdmitPlainClient` and `AdmitVm` on the others.

The second case also occurred on upgraded nodes, after a controller of 0.2 had attached the free volume to update a lagging replica.

**Fix of the first case.** `CheckHandoverMayStart` also uses the read-only VMs that the destination's gateway lists in etcd.

**Fix of the second case.** Until the switch to format version 3, a gateway assumes `has_ended_attachment` for every new plain writer, so an
incomplete handover refuses it outside the destination. A connected plain source continues. If a handover spans the switch, a later plain
writer attaches and sets `outdated_handover_generation`, which nothing drops any more, and the guest is refused. The rule only adds a refusal.

**Cost.** At format version 2, a plain source that reconnects during a handover is refused until `handover end`.

**What remains.** Without `has_had_read_only_vm`, three protections of read-only VMs are absent, until their session attaches
again on upgraded nodes: against a plain writer at the destination or after the switch, against [a writable destination](destination_displaces_read_only_source.md), and
[beside the source's other readers](shared_read_only_migration_hangs.md). The VM then loses its disk. The fields that 0.2 keeps do not tell a read-only VM
from a plain reader, which must not exclude writers.

**Tests.** `tests/cluster/test_record_fields_on_old_stores.py`. The writable destination's trigger case is expected to fail. The other two
protections have no test on stores of 0.2.
