# Writes that are executed twice

## Problem

A gateway dies after write A has committed and before the guest has its reply. A is executed again. Can it
replace an acknowledged write B, and can a guest tell?

## The cases

| Case | vhost-user | NBD |
|---|---|---|
| The guest saw A complete, then wrote B | Impossible. Recovery compares the used ring's index with the table's, and drops the last batch if they differ. | Impossible. QEMU resends only a request that it has not completed. |
| The old gateway's copy of A arrives late | The epoch rejects it. | Likewise, and see [nbd-reconnect.md](nbd-reconnect.md). |
| B is submitted after the restart, while A is outstanding | Reproduced with two queues: they were served in turn, and a front end starts them one by one. Now closed. | Possible. QEMU orders resent and new requests as it likes. |
| B was acknowledged before the crash, and the earlier A was not | Possible. | Possible. |

We first guessed that the last case could not occur, because entries commit in log order. But replies are
not published in that order. Each queue has its own used ring, so a crash can fall between two of them. A
write with a partial block waits for a read, and a later write overtakes it. QEMU can lose the tail of an NBD
reply stream, and a client with several connections can lose any of them.

## Options for what remains

| Option | Why not |
|---|---|
| Log a request id with each entry, and skip a duplicate | It costs bytes in every write, and NBD has no id that survives a reconnect. |
| Skip a write whose data the volume already has | In the harmful case the volume has B's data. |
| Record A's seq in the in-flight table | The seq is known only after a sub-block write's read, it may be truncated and reused by the next session, and NBD has no such table. |
| Delay a read or write that overlaps an outstanding write until that is answered | It needs a range lookup for every request, and on NBD a reply that was sent may still be lost. |
| Publish the used rings in completion order | It closes only one of the causes above. |

## Decision

Close the third case for vhost-user, which costs one branch per request: no queue fetches a new request
while any table, of a started queue or not, has a request to resubmit.

In every remaining case A and B are in flight together, so "B, then A" is a legal order. The two executions
differ from one late execution only for a read that overlaps A while A is outstanding.
[The guarantees](../docs/guarantees.md#resubmitted-writes) have the argument.

## What holds in release 0.4, and why

After a gateway restart, QEMU's NBD client resends its unanswered requests, and a vhost-user gateway
takes them from the in-flight region. Such a write, A, may take effect twice. These hold:

1. **Only a write that the guest has not seen complete is resubmitted.** On vhost-user, the store to
   the used ring's index that shows a completion to the guest also excludes it from resubmission, even if the
   gateway dies before it clears the in-flight mark. On NBD, QEMU resends only what it has not completed.
2. **Both executions precede A's completion.** A new session's epoch rejects what the old gateway still
   sends, and a new connection waits for the old one's writes (R11).
3. **Each execution changes only A's bytes.** A sub-block write is merged into the block's newest content.
4. **On vhost-user, overlapping writes keep their order.** A write waits until the earlier writes that it overlaps are
   complete in the used ring, and a restart resubmits the requests of all queues in their original order, before any new
   one. So A replaces no later write. NBD does not mark a resent request, so there the order is QEMU's.

The rest of this section concerns NBD. By 1 and 2, a write B that A replaces was in flight together with A. virtio-blk and NBD leave the order
of such writes open, and "B, then A" is one of the two results that any disk may give. The second
execution overwrites all of the first, so the outcome is that of a single, late A.

The first execution shows only to a read of A's bytes that is itself in flight together with A. So a
guest reads A, then B, then A again only if it both **reads and rewrites bytes while its own write of
them is outstanding**, and only on another connection, or after the restart and before it resends A. On A's own
connection, A's reply precedes that of any read that shows a part of A. That is a known issue, but no guest may rely on it: neither protocol defines
what such a read returns, and a physical disk behaves alike when its driver retries a write after a
timeout or a reset. A guest that waits for a write before it reads or overwrites the same bytes, as the
page cache and database buffer pools do, gets P2 and P3 in full.

Tests: `test_resubmission.py`, `InflightTableTest` and `VhostUserDeviceTest`.
