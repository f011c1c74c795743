# A write that a stalled proxy holds replaces a later acknowledged write

Status: open

Found by reading, and shown on real processes by a model that tested recorded limits (`history/known40_old_connection`).

**Symptom.** A client reaches the gateway through a proxy or a tunnel, which stalls. The client closes its connection,
connects again, resends write A and then writes B to the same block. The proxy resumes and forwards the old
connection's A, and only afterwards the close. The block reads as A.

**Cause.** The gateway sees only its direct peer, which is the proxy. That peer is alive, acknowledges every
[probe](../nbd-reconnect.md), and has not closed.

**Why the gateway cannot fix it.** Take a client with two live connections that writes A and B on the second
and then A on the first. Until the reply to the last write, the gateway receives the same bytes at the same times as in
the failure. That client is correct, as the export advertises `CAN_MULTI_CONN`, and it must read A. The client behind the proxy must read B.
NBD has no session identifier, the client selects the cookies, and a server cannot ask a client anything.

| Option | Why not |
|---|---|
| A new connection closes the older ones | It ends `nbdcopy`, fio with several jobs, and any two plain clients of a volume. Two clients that reconnect would close each other forever. |
| Close an older connection when it writes a block that a newer one has written | It ends the correct client above, and needs a record of every written block for each connection. |
| Drop a write that repeats an earlier write's content | It loses the correct client's write, and misses an A that was not resent. |
| Delay the older connection's write, to see whether a close follows | A proxy can stall again between the write and the close. |
| Close the older connections only under a special export name | The default stays as it is. |

**What to do.** Let a client that reconnects open the gateway's socket itself: the Unix socket on the same host, and NBD over TLS from
another. The gateway detects a close on both.

**Test.** `test_write_that_a_stalled_proxy_forwards_before_the_close` in `test_closed_connections.py`, which is expected to fail.
