# A replica that was built in a suspect one erases its snapshots

Status: fixed

Found by a model that tested the store.

**Symptom.** A replica is rebuilt in place for lack of room. Right after it has become a voter, it drops its snapshots and imports them again. A lagging peer and a lost
disk during that time destroyed them.

**Cause.** The seeder left `has_audited_holes` false, so the [audit for an upgrade](lost_page_write_before_switch.md) ran after the resync. That audit ends by dropping every preserved block.

**Fix.** A seeded replica counts as audited, like a new one. Its resync compares every block, and imports every snapshot.

**Cost.** None.

**Test.** `SeedingTest.P9SeededReplicaKeepsTheSnapshotThatItHasImported`.
