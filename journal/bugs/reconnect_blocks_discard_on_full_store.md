# A brief loss of the quorum blocks a discard on a full store

Status: open

Found by a model that tested clients' histories under faults.

**Trigger.** A full overcommitted store, and one brief loss of the quorum, such as a restart of two nodes.

**Symptom.** A write waits for space. Two nodes stop and start. When the volume serves reads again, the same client discards 10 other
extents. Expected: the discard completes, and then the write, as without the restart. Observed: both still wait after 40 s, with all three
replicas streaming. No discard of this volume can complete until space is freed elsewhere.

**Cause.** Without a quorum, `SpaceGate::SelectNextEntry` (`src/writer/space_gate.cc`) gives every held write a seq. The stores cannot
append it, and each later entry is behind it.

**Related.** With `--overlap` there is no fault. A discard of the whole volume, as by `blkdiscard` or `mkfs`, overlaps the held write, so
`LogWindow::FindReadyEntry` (`src/writer/log_window.cc`) never lets it pass, although it supersedes that write.

**Attempts.** None. An untried fix: keep writes out of the log without a quorum, and tell a resyncing member by a message that they wait.
Let a discard complete the held writes that it covers, or split it around them.

**Test.** `tests/reproductions/history/reconnect_blocks_discard_on_full_store.py` is expected to fail.
