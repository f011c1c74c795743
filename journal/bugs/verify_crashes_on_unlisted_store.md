# `volume verify` crashed beside a store that its node no longer lists

Status: fixed

Found by the simulator. It has not been shown on real processes.

**Symptom.** A node in maintenance listed another store at a member's address, and did not answer. `VerifyVolume` died of SIGSEGV.

**Cause.** Such a member counts as unreachable, not as lost, and `VerifyVolume` assumed that the topology has every member that is not lost.

**Fix.** It uses `Topology::ResolveAddress`, and fails with the node's name. The other unchecked lookups were read; they concern stores that have answered.

**Test.** `VerificationTest.UnlistedStoreOfANodeInMaintenanceIsAnError`.
