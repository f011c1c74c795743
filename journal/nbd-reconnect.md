# Keeping an old NBD connection's writes from landing after a reconnect

## Problem

A client closes its connection, connects again, resends its unanswered writes and continues. The old
connection's writes are still in socket buffers or in the writer. If one is submitted after a newer
write of the same block, an acknowledged write is lost (R11). Epoch fencing does not help: both
connections can belong to one session of one gateway. NBD has no session identifier, and a second
connection is also what a multi-connection client opens, so the old one cannot simply be closed.

## Options

1. **At admission.** When a connection arrives, close every connection of the volume whose peer has
   closed (`POLLRDHUP`), and start the new one when their outstanding requests have completed.
2. **Also check later.** For the next 128 MiB, an older connection checks its peer before each batch
   of received writes. The cost is one `poll` per batch, and none for a single connection.
3. **Also probe.** An older connection that has outstanding requests stops reading until one more
   reply has been sent.

Option 1 is enough on a Unix socket, where a close is visible at once. We expected the same of
loopback TCP, and were wrong: the FIN waits behind the unsent bytes, so a client that closed with a
full send buffer looks alive. What reveals it is a reply, which the closed socket answers with a
reset. Linux still delivers the received bytes after that reset, so reading until an error is not
safe either.

Measured over loopback TCP with an in-memory volume whose replies could be withheld. The client
filled the socket buffers with 4 KiB writes of one block, closed, reconnected, wrote a new value and
read the block 50 ms after the reply. The table counts old values read in 100 attempts.

| Scenario | 1 | 1 and 2 | 1, 2 and 3 |
|---|--:|--:|--:|
| Replies withheld, backlog of 8 to 9 MB; the client resends and then overwrites | 24 | 0 | 0 |
| Replies withheld and the gateway paused, backlog of 4 MB; the client overwrites at once | 32 | 35 | 0 |

Our first experiment only paused the gateway, and found nothing in 200 attempts even with option 1
alone: the first reply provoked the reset before the new connection had finished negotiating.

## Decision

All three. They cost a live connection one pause of about one request's latency each time another
connection to its volume opens.

That still left one case on TCP. An old connection with no outstanding request gets no reply to
reveal its close, so a large write that was only partly received at admission could land later if
more than a receive buffer of requests followed it. The client is on the same host, so
`HasPeerClosed` now asks the kernel for the state of the client's socket, which is `FIN_WAIT1` from
the moment of the close. Options 2 and 3 remain for a client that the kernel cannot look up.

## Clients on another host

All of the above assumes that a close or a reset arrives at once. The promise checker found the gap
in its first run with NBD over TLS between machines: stale reads on at least three of eight volumes,
after partitions of 4 to 15 s between client and gateway. The client timed out, closed, and
reconnected when the network returned. Its kernel then retransmitted the old connection's first lost
segment, a whole write, one round trip ahead of the close.

| Option | Why not |
|---|---|
| Close the older connections of the same certificate | That ends every multi-connection client. |
| A TCP keepalive | A closed socket that still has data to send acknowledges it. |
| A TLS key update that requests an answer | The client need answer only before its next request, and it may be waiting for a reply. |

What a closed socket does refuse is new data, and TLS can send data that NBD does not see: an empty
record. The old connection's next write waits until `SIOCOUTQ` shows that record acknowledged, or a reset
arrives. The new connection waits only for the old one's outstanding requests, never for the network.

The first version sent the record as soon as a connection was added, and three of eight clients hung.
libnbd takes a readable socket for the start of a reply, and sends no request until it has one. The
record is now sent only when a whole write has arrived, so a reply always follows it.

The first regression test passed without the fix. With a single lost write, the close travels in the
same segment, and option 2 sees it. The test now queues 4 MiB behind the write.

## Limit

A client that never closes the old connection is two concurrent writers.

## Details as of release 0.4

### Sessions

A *plain client* is one that is not a VM, such as `qemu-img`, `nbdcopy`
or fio. All plain clients of a volume on one gateway share a session. The first connection attaches the volume,
and the last one to close releases it. In between, the gateway accepts up to 256 connections, and VMs
and other gateways are refused.

| Situation | Behavior |
|---|---|
| The volume has no quorum, or a journal is full | Attaching and requests wait. They do not fail. |
| A request has waited 1 s | The gateway logs it and what it waits for, then again every 10 s. |
| A VM or another gateway has the volume | The attach is retried for 2 s, then refused with the owner's name. A handover admits one more gateway. |
| The last connection closes while a replica lags | The volume is released when that replica has caught up, has made no progress for 50 ms, or after 0.5 s. |
| The last connection closes with requests outstanding | The volume is released when they complete, or after 10 s. Each of these writes may or may not take effect. A read-only client's requests that wait for a rate limit are dropped. |
| The gateway dies, or is silent for about 6 s | Another gateway can attach the volume, unless a VM has it. |
| The nodes restart, or resume after a pause | The session has 2 s to reach them again, or 7 s after a crash. New clients, `volume delete`, `detach` and `set --read-only` wait for that long. Clients of the session's own gateway do not, if that has restarted too. |
| The volume becomes read-only with writes in flight | All connections close, without replies to those writes. |
| Another session has taken the volume over | All connections close, without replies to their outstanding requests. |
| etcd is unreachable | An attached volume works and accepts connections, each delayed by up to 250 ms. Other volumes cannot be opened, and none can be listed. An open waits for up to 30 s while etcd's requests time out. |
| The gateway restarts in place | Connections on Unix sockets stay open. |
| The volume grows | New connections see the new size. Open ones may use it. |
| The volume has a rate limit | Requests wait. They do not fail. |

#### Reconnecting

A client may close its connection, connect again and resend its unanswered requests. QEMU does so
when `reconnect-delay` is set. A write of the old connection never lands over a write of the new one
(R11 in guarantees.md): the gateway drops the old connection's unread requests, and
starts the new connection when the old one's outstanding requests have completed.

NBD has no session identifier, so **the client must close the old connection first**. Two open
connections are two concurrent writers. So a client that reconnects through a proxy or a tunnel needs a name with
one connection. Under any other name, a proxy that stalls can forward an old write after the new connection's writes, and the close only after that.
TCP delivers a close only after the bytes before it, so the gateway also looks the client's socket
up in the kernel (`NETLINK_SOCK_DIAG`). A sandbox around the gateway must allow that.

A close from another host can be delayed for any time. So when a connection opens, the next write of
each older TLS connection waits until its client's kernel has acknowledged an empty TLS record.
That takes a round trip plus a delayed acknowledgement (40 ms on Linux). A remote client that
vanishes keeps its connection, and so the volume, for a minute.

#### One connection

A VM's disk, a named attachment and `NAME@single` do not advertise `CAN_MULTI_CONN`. A new writable connection under such a
name closes the older one, whose unread requests are dropped, and starts when that one's outstanding requests have
completed. So the order of writes holds even if the gateway never sees the client's close.

Two clients that share such a name displace each other at every reconnect. Read-only connections, and plain clients
of `NAME`, are not closed.

#### A VM that has lost its volume

QEMU flushes each disk when it pauses or exits, so such a VM's reconnect gets a connection that answers flushes.

| Why it lost the volume | Its other requests |
|---|---|
| Another process of the same guest has written, as after a migration | Fail with `EIO`, so that a source with a qcow2 disk can exit. |
| Any other cause, such as a takeover | Close the connection, and QEMU keeps them until its `reconnect-delay` ends. |
