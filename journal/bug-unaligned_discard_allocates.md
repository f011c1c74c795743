# Unaligned discards allocate extents

Status: open

Found by a model that tested durability.

**Symptom.** Discards that are not aligned to 4 KiB allocate space, and can fill an overcommitted store.
Discards of holes, aligned like a partition at sector 63, took each store from 71 to 444 MiB. Later requests
waited, with `Health: ok`.

**Cause.** `ApplyPatches` writes a partial block even if the result is all zeros, and each such write maps an
extent of 4 MiB.

**Fix.** No fix has been tried yet. One option: append a zero entry for a block of zeros.

**Test.** `tests/reproductions/durability/unaligned_discard_allocates.py`, which is expected to fail.
