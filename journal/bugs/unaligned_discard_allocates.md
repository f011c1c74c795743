# Unaligned discards allocate extents

Status: fixed

Found by a model that tested durability.

**Symptom.** Discards that are not aligned to 4 KiB allocate space, and can fill an overcommitted store.
Discards of holes, aligned like a partition at sector 63, took each store from 71 to 444 MiB. Later requests
waited, with `Health: ok`.

**Cause.** `ApplyPatches` writes a partial block even if the result is all zeros, and each such write maps an
extent of 4 MiB.

**Fix.** A patched block that is all zeros becomes a zero entry.

**Test.** `StoreFaultTest.UnalignedDiscardOfAHoleAllocatesNothing`.
