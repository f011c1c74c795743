# A layout change freezes a volume on a busy link

Status: open

Found by a model that tested overload.

**Symptom.** On a saturated link, a resize or a repair can freeze a volume for over a minute. While 64 volumes
saturated 1 Gbit/s, one write of a resized volume waited 87 s.

**Cause.** A new epoch takes two round trips through a queue that all volumes share. Its timeout ignores the
measured latency, and each expiry starts it again.

**Fix.** No fix has been tried yet. One option: let control messages pass the queue, and do not time out while
acknowledgements arrive.

**Test.** `tests/reproductions/stress/reattach_starved_on_busy_link.py`, which is expected to fail. The result
depends on timing, so a pass does not fail the suite.
