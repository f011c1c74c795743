# A migrated read-only VM does not exclude writers

Status: fixed

**Resolution.** A read-only VM is now a holder in the ownership record, like any other VM ([design](../guest-versions.md)). Tested
by `test_one_of_two_readers_migrates` in `tests/cluster/test_vm_read_only.py`. The rest of this file describes the earlier design
and its tests.

Found by a model that tested the store.

**Symptom.** Two VMs on one gateway have `--read-only` disks of a writable volume. One migrates, and the handover ends. At any later time
the other exits, and a plain client opens the volume for writing right away. It is admitted although the migrated VM is connected, and that
VM's requests wait until it is restarted.

**Cause.** The migrated VM [stays in standby](shared_read_only_migration_hangs.md), without a claim, until about 2 s after the other has left
(`StandbyWriter::IsBesideReadOnlyVm`). `Decider::AdmitPlainClient` reserves the volume for a reader only under an open handover.

**Fix.** No fix has been tried yet. Attaching sooner would only shorten the interval. Closing it needs the replicas to know of the reader
in standby, and the ownership record has no field that names a read-only VM.

**Test.** `test_migrated_read_only_vm_excludes_a_writer` in `tests/cluster/test_handover_edge_cases.py`, which is expected to fail.
