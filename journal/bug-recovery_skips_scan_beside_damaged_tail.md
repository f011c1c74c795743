# A forced recovery keeps a failing disk without reading it if its last write is damaged

Status: open

Found by a model that tested [the scan of both candidates](bug-recovery_keeps_failing_disk.md).

**Symptom.** C is lost, and a write reaches only A. A's disk damages that write and 256 acknowledged blocks, which B has intact.
[No attach completes](bug-damaged_tail_blocks_attach.md), so the operator runs `force-recover`. The plan keeps A, and states the damaged write but no
damaged block. Reads of the 256 blocks fail afterwards. If a scrub has read them first, A repairs them from B and nothing is lost.

**Cause.** `ListAlternatives` omits a member with a lower log unless the members can start an epoch. A's damaged write prevents that, so nothing is scanned.

**Possible fix.** Scan the survivor whenever another member can serve, whatever its log. That makes A repair its blocks. It has not been tried.

**Test.** `tests/reproductions/history/recovery_skips_scan_beside_damaged_tail.py` is expected to fail.
