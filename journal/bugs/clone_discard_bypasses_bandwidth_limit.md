# A clone's discards bypass its bandwidth limit

Status: open

Found by a model that tested snapshots and clones.

**Trigger.** Plain use: a discard of inherited data in a clone that has a bandwidth limit.

**Symptom.** Clone a full image of 64 MiB with `--bandwidth 1M`, and discard the clone in requests of 1 MiB. Expected: the zeros that the
gateway writes pass the limit, as the client's own writes of zeros do (the script's control). Observed: each store receives and allocates 64
MiB in 0.4 s.

**Cause.** `src/gateway/restricted_volume.cc` charges a discard 0 bytes, and `src/writer/clone_overlay.cc` turns it into writes below the
limiter.

**Related.** By reading, a repeated discard writes the zeros again each time.

**Attempts.** None. An untried fix: charge the limiter for each batch of zeros, and skip blocks that already have zeros.

**Test.** `tests/reproductions/snapshots/clone_discard_bypasses_bandwidth_limit.py` is expected to fail.
