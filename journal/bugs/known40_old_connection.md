# A write that a stalled proxy holds replaces a later acknowledged write

Status: partly fixed

Found by reading, and shown on real processes by a model that tested recorded limits (`history/known40_old_connection`).

**Symptom.** A client reaches the gateway through a proxy or a tunnel, which stalls. The client closes its connection,
connects again, resends write A and then writes B to the same block. The proxy resumes and forwards the old
connection's A, and only afterwards the close. The block reads as A.

**Cause.** The gateway sees only its direct peer, which is the proxy. That peer is alive, acknowledges every
[probe](../nbd-reconnect.md), and has not closed.

**Why the gateway cannot fix it for every client.** Take a client with two live connections that writes A and B on the second
and then A on the first. Until the reply to the last write, the gateway receives the same bytes at the same times as in
the failure. That client is correct, as the export advertises `CAN_MULTI_CONN`, and it must read A. The client behind the proxy must read B.
NBD has no session identifier, the client selects the cookies, and a server cannot ask a client anything.

| Option | Why not |
|---|---|
| A new connection closes the older ones | It ends `nbdcopy`, fio with several jobs, and any two plain clients of a volume. Two clients that reconnect would close each other forever. |
| Close an older connection when it writes a block that a newer one has written | It ends the correct client above, and needs a record of every written block for each connection. |
| Drop a write that repeats an earlier write's content | It loses the correct client's write, and misses an A that was not resent. |
| Delay the older connection's write, to see whether a close follows | A proxy can stall again between the write and the close. |

**Fix.** A VM's disk, a named attachment and `NAME@single` have one connection. They do not advertise `CAN_MULTI_CONN`, and a new
connection closes the older one and waits for its outstanding requests. `VmRegistryTest.NewConnectionClosesTheOlderOneAndFollowsItsWrites`
checks that.

**What remains.** A plain client of `NAME` may have several connections, so it must not reconnect through a proxy.

**Test.** `test_write_that_a_stalled_proxy_forwards_before_the_close` in `test_closed_connections.py`, which is expected to fail.
