# One paused node stalls a destination's read

Status: open

Found by a model that tested NBD.

**Symptom.** Until its first write, a destination's read can wait 2 s per MiB for one paused node. A read of
16 MiB took 24 s. Through the owner it took under 0.1 s.

**Cause.** `QuorumReader` asks one source at a time with a timeout of 2 s, and starts each 1 MiB chunk at the
same source.

**Fix.** No fix has been tried yet. One option: hedge as `ReadDispatcher` does.

**Test.** `tests/reproductions/nbd/handover_read_waits_for_paused_node.py`, which is expected to fail. The
result depends on timing, so a pass does not fail the suite.
