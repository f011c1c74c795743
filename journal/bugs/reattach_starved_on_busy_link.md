# A layout change freezes a volume on a busy link

Status: fixed

Found by a model that tested overload.

**Symptom.** On a saturated link, a resize or a repair can freeze a volume for over a minute. While 64 volumes
saturated 1 Gbit/s, one write of a resized volume waited 87 s.

**Cause.** A new epoch takes two round trips through a queue that all volumes share. Its timeout ignores the
measured latency, and each expiry starts it again.

**Fix.** The timeout of each step of a start includes twice the time that the promises took, which waited in
the same queue. A new epoch still takes four round trips through that queue: control messages cannot pass a
volume's own entries, and no scheduling among volumes was built.

**Test.** `SaturatedLinkTest.EpochStartsBehindTheWritesOfOtherVolumes`.
