# A closed connection's rate-limited write replaced an acknowledged write

Status: fixed

Found by a model that tested the NBD front end (`nbd/throttled_write_of_closed_connection`).

**Symptom.** A write waited for the rate limit at a handover's destination. Its client closed the connection and
wrote the block through the source. After `handover end`, the old write replaced the new one on all replicas.

**Cause.** A standby session looked for abandoned requests only if its own queue held a write. This write
was one layer above, in the rate limiter's queue, so the session attached as an ordinary client and then ran it.

**Fix.** The connections answer the question, because they count a request wherever it waits. A session that
leaves standby stops if a closed connection has an outstanding write. Only writes count now: before, a
closed connection's read stopped the takeover of another client.

Dropping a closed connection's requests from the limiter would not do. After `NBD_CMD_DISC` a client may close its
sending side and still expects them to run.

**Tests.** `test_rate_limited_write_at_the_destination_of_a_canceled_handover` in `test_closed_connections.py`, and
`ExportTest.ReadOfAClosedConnectionIsNoAbandonedWrite`.
