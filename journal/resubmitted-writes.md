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
