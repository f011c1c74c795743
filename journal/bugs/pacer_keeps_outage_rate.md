# The write pacer keeps the rate of a past outage

Status: open

Found by a model that tested clients' histories under faults.

**Trigger.** One replica with a high latency, and an ordinary restart of one other node, which has ended.

**Symptom.** node2's replies take 50 ms more. A client keeps 8 writes of 4 KiB outstanding. node1 stops for 12 s, returns, and is current.
Expected: the rate returns at once to at least four fifths of what node0 and node1 sustain. Observed: it stays at the outage's rate, and
grows by about 13% a second: 167, 183, 205, 229, 270 writes/s and so on, against 3,400 before the restart. That level takes 25 s, and 8,000
takes 33 s.

**Cause.** A member with a latency above 10 ms always lags, and is "nearly equal" because it acknowledges every entry
(`src/writer/replicator.cc`). During the outage the pacer learns the slow quorum's rate. A probe may then exceed that estimate by only a
quarter, and is averaged with the earlier ones (`src/writer/write_pacer.cc`). Pacing cannot reduce a lag that is pure latency.

**Related.** Without any outage, the same client ran at 2,000 to 6,500 writes/s beside a node that was 30 ms late, and at about 10,000 with
that node stopped (one run, on a loaded machine).

**Attempts.** None. An untried fix: pace only while a member's lag grows or exceeds its own round trip. Forget the estimate when the set of
members in the quorum changes, and double the limit after a probe that reached it.

**Test.** `tests/reproductions/history/pacer_keeps_outage_rate.py` is expected to fail.
