# A long import of snapshots counted as a stall

Status: fixed

Found by a model that tested snapshots.

**Symptom.** A replica whose snapshots took over 60 s to copy was dropped and started again without end, while `status` showed 100%.

**Cause.** The import is the last phase of a resync, and changed none of the counts that the controller and `status` read.

**Fix.** The import adds each listed page of blocks to those counts, and counts its listings as steps ([design](../repair-progress.md)). The total therefore grows during the import.

**Cost.** None.

**Test.** `RepairProgressTest.LongImportOfSnapshotsIsNoStall`, also with a restart of the leader.
