# The NBD server's options, limits and deviations

This is the behavior of release 0.4. [The manual](../docs/nbd.md) has what a user needs, and
[another entry](nbd-reconnect.md) covers sessions.

## Negotiation

The handshake is fixed newstyle.

| Option | Notes |
|---|---|
| `GO`, `EXPORT_NAME` | Reply when the volume is attached. `EXPORT_NAME` reports a failure by closing the connection. |
| `INFO`, `LIST` | Do not attach. `INFO` and `GO` report block sizes: minimum 1, preferred 4096, maximum 32 MiB. |
| `STRUCTURED_REPLY` | Each reply is a single chunk. Errors carry a message. |
| `LIST_META_CONTEXT`, `SET_META_CONTEXT` | `base:allocation`, and for a snapshot `qemu:dirty-bitmap:OLDER` |
| `STARTTLS` | TLS 1.3, with a client certificate. It requires the client flag `FIXED_NEWSTYLE`. Options negotiated before it are forgotten. |
| `ABORT` | |
| Any other | `ERR_UNSUP` |

An error reply carries a message that names the cause. QEMU prints it, and the gateway logs it.

| Error | Cause |
|---|---|
| `ERR_UNKNOWN` | The volume does not exist or has another id, the name is invalid, or etcd is unreachable. |
| `ERR_POLICY` | Another client has the volume, this VM has lost it, the gateway has no grant, or it is being imported, deleted or recovered. libnbd shows this as "Operation not supported". |
| `ERR_INVALID` | The option's data is malformed. |
| `ERR_TLS_REQD` | The address requires `STARTTLS` first. libnbd shows this as "Operation not supported" too. |

## Commands

Offsets and lengths may have any alignment. Each 4 KiB block is written atomically. A write of part
of a block reads the block first, so whole blocks are faster. If such a write spans blocks, later writes of its bytes wait for its
reply, and reads of them wait until it has read its partial blocks.

| Command | Notes |
|---|---|
| `READ` | Accepts `DF`. |
| `WRITE` | Is durable on two replicas before its reply, with or without `FUA`. |
| `FLUSH` | Returns at once, because every acknowledged write of every connection is already durable. The export advertises `CAN_MULTI_CONN`, unless it has one connection. |
| `TRIM`, `WRITE_ZEROES` | The range reads as zeros afterwards, and its whole blocks become holes. `FAST_ZERO` never fails. |
| `BLOCK_STATUS` | Holes are `HOLE` and `ZERO`. A reply has at most 8,192 extents and may cover only the start of the range. Accepts `REQ_ONE`. |
| `CACHE` | Succeeds and does nothing. |
| `DISC` | The connection closes after the replies to all earlier requests. |

| Error | Cause |
|---|---|
| `ENOSPC` | `WRITE` or `WRITE_ZEROES` beyond the end of the volume. |
| `EINVAL` | Another command beyond the end, a zero length, an unknown command or flag, or `BLOCK_STATUS` without a negotiated context. |
| `EOVERFLOW` | A `READ` over 32 MiB. Without structured replies it is `EINVAL`. |
| `EPERM` | `WRITE`, `TRIM` or `WRITE_ZEROES` on a read-only export. A connection that opened read-only stays so. |
| `EIO` | Every replica's copy of a block is damaged or unreadable, for 2 s. |

A wrong magic number closes that connection.

## Limits

| Limit | Value | When it is reached |
|---|---|---|
| Option size | 64 KiB | The connection closes. |
| Time to send an option or read its replies | 30 s | The connection closes. |
| Open connections per volume, including read-only and vhost-user ones | 256 | `NBD_OPT_GO` fails with `NBD_REP_ERR_POLICY`, and the gateway logs the cause. A vhost-user device waits. |
| `WRITE` size | 32 MiB | The connection closes. |
| Outstanding requests per connection | 1,024 | The gateway stops reading until one completes. |
| Outstanding payloads and unsent replies per connection | 64 MiB, plus one request | The gateway stops reading. |

### Memory

`memory_limit` bounds a gateway's memory. It counts the outstanding requests of both front ends, payloads that are still
arriving, unsent replies, and the committed writes that are kept for a lagging replica. All rows but the first scale with the limit.

| Of the default 1 GiB | For |
|---|---|
| 256 MiB | The process itself |
| 512 MiB | The first 2 MiB of each session's requests, and up to 16 MiB a volume for lagging replicas. Those get less as three quarters of it fill, and a replica then catches up from its peers. |
| 128 MiB | All sessions' requests beyond their first 2 MiB |
| 128 MiB | The allocator's padding |

Beyond the limit, each volume may hold 32 KiB of requests and 64 KiB for a lagging replica, and a connection that holds nothing else 64 KiB.

A request that does not fit waits for the earlier requests of its own connection, and never for another connection. So a
volume without a quorum can slow the others but cannot stop them. If the request still does not fit, it runs in parts of up to 1 MiB, one at a time:

- Each part counts as a request, for rate limits and in statistics.
- If a client closes in the middle of such a write, the earlier parts have taken effect. No block is torn.
- If a later part of such an NBD read fails with `EIO`, the connection closes, because the reply has started.

Two more things lie outside the limit. A connection that the gateway has stopped reading keeps up to 256 KiB of received
bytes. The one write that precedes a TLS probe is received whole.

The event `gateway.memory_budget_exhausted` counts the requests and parts that did not fit.

## Deviations from the specification

| The specification requires | The gateway | Reason |
|---|---|---|
| TLS 1.2 | Has only TLS 1.3 with `TLS_AES_128_GCM_SHA256`. | Its record layer implements one cipher suite. |
| `NO_HOLE` provisions the range | Accepts the flag and makes a hole. | Space is reserved for the whole volume, unless the stores are overcommitted. |
| Every request before `DISC` is handled | May drop unread requests, and all replies, if the client has already shut down its sending side and a newer connection to the volume has been opened, or this one has waited 1 s for an older one's requests. | That looks like a reconnect. A client with several connections should wait for its replies before it disconnects. |
| A server that shuts down answers its requests, or sends `ESHUTDOWN` | Closes its connections without either, and then completes the outstanding requests, for up to 10 s. | The client reconnects and resends, and its guest sees no error. |
| A request beyond the advertised size fails | Checks against the volume's current size. | A client that knows of growth need not reconnect. |

Extended headers and the resize extension are not supported.

## Threads

One thread negotiates with clients and talks to etcd. Each attached volume, with all its
connections, is served by one I/O loop: the one that its id names, unless that has a third more volumes than another.
`threads` sets the number of loops. One volume uses at most one core,
however many connections it has.
