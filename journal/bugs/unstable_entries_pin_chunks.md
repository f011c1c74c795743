# A node keeps 256 KiB for each 4 KiB write without a quorum

Status: fixed

Found by a model that tested overload.

**Symptom.** A node can keep 256 KiB of memory for each 4 KiB write that waits for a quorum. 39 MiB of waiting
writes, beside other busy volumes, took a node from 48 MiB to 2.3 GiB.

**Cause.** `PayloadPacker` packs all volumes' payloads into shared chunks, which an unstable entry keeps
alive. The limits count only payload bytes.

**Fix.** A payload is copied to its own allocation when its entry is spilled, or enters the append queue. The same run then left the
node at 76 MiB.

**Test.** `test_writes_without_a_quorum_pin_no_buffers_of_a_node` in `test_memory_limits.py`.
