# A node keeps 256 KiB for each 4 KiB write without a quorum

Status: open

Found by a model that tested overload.

**Symptom.** A node can keep 256 KiB of memory for each 4 KiB write that waits for a quorum. 39 MiB of waiting
writes, beside other busy volumes, took a node from 48 MiB to 2.3 GiB.

**Cause.** `PayloadPacker` packs all volumes' payloads into shared chunks, which an unstable entry keeps
alive. The limits count only payload bytes.

**Fix.** No fix has been tried yet. One option: copy a payload when its entry has to wait.

**Test.** `tests/reproductions/stress/unstable_entries_pin_chunks.py`, which is expected to fail. The result
depends on timing, so a pass does not fail the suite.
