# A waiting write blocks a discard on a full store

Status: partly fixed

Found by a model that tested clients' histories under faults.

**Symptom.** A write waits for space on full overcommitted stores. After two nodes had stopped and started, a discard of 10 other extents
waited too, with all three replicas streaming. Without any fault, so does a discard of the whole volume, as by `blkdiscard` or `mkfs`.

**Cause.** Without a quorum, `SpaceGate::SelectNextEntry` gave every held write a seq. The stores could not append it, and each later entry
was behind it. In the second case the discard overlaps the held write, so `LogWindow::FindReadyEntry` never lets it pass, although it
supersedes that write.

**Fix.** [Nothing is numbered without a quorum](power_cut_blocks_discard_on_full_store.md), which ends the first case.

**What remains.** The overlapping discard. An untried fix: let a discard complete the held writes that it covers, or split it around them.

**Test.** `tests/reproductions/history/reconnect_blocks_discard_on_full_store.py` is expected to fail. Its control is the first case.
