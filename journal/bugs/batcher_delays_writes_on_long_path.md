# Writes wait for a batch after their path has become longer

Status: open

Found by a model that tested the writer with delayed replies. Release 0.4 does not have it.

**Trigger.** A volume's latency rises by much more than 20 ms during a session and stays there, as when its quorum comes to include a distant replica. The client has concurrent writes.

**Symptom.** node2's replies take 100 ms more, and node1 stops. A log at depth 1 writes beside 100 random writes a second. Its mean latency was 205 to 211 ms in three runs.
It is 103 ms if node1 stops before the attach, and 102 ms in release 0.4. With all replies 60 ms late, reads took 79 to 86 ms against 62.

**Cause.** [`SendBatcher`](../saturated-fleet.md) takes any latency above the session's lowest one for an overload. A write then waits for the previous batch, and that wait counts as overload too.

**Attempts.** None. An untried fix: forget the lowest latency when the set of members in the quorum changes. That would also end the batching of a saturated cluster that loses a node.

**Test.** `tests/reproductions/history/batcher_delays_writes_on_long_path.py` is expected to fail.
