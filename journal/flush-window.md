# The flusher's window

**Problem.** Shards gained nothing on a loop device, and the rows on a device had no limit to compare with. With fio's limit beside them, one node
reached 81% of fio's rate on a loop device and 71% on ext4. At 60% of the target its p99 was 20 and 497 ms, where fio's synchronous writes had 0.4 and 0.8 ms.
The *window* is the number of block writes that a shard has in flight. It had been a fixed share of 32.

## Method

One node on six cores of an idle 32-core EPYC, 200 volumes of 16 MiB, journals of 512 MiB (closed loop) or 1 GiB. The variants were switched in the running node,
in turn, for steps of 1 or 1.5 s, twice each. Such steps do not meet the suite's conditions. The disk is virtio with a volatile cache and no FUA, under ext4.

## Options

| Window | Loop device, closed loop: thousands of writes/s | Its p99, ms | ext4, closed loop | Its p99, ms | Loop device, two cores |
|---|--:|--:|--:|--:|--:|
| A fixed share of 32 | 118/117 | 3.4/3.3 | 60/58 | 6.5/6.8 | 58/56 |
| Plus one for each 3 µs of a saturated thread's iteration (commit 0790fcf5) | 104/99 | 8.3/8.6 | 65/58 | 8.9/10.3 | 78/81 |
| Doubling with the backlog, up to the fixed share | 122/120 | 3.6/3.4 | 59/56 | 6.6/6.9 | |
| Doubling from 1 with the backlog, up to the second row's | 138/141 | 2.2/2.2 | 56/59 | 5.9/5.9 | 84/89 |

| Window | Loop device, 75,000 writes/s: p50, ms | p99, ms | ext4, 40,000 writes/s: p50, ms | p99, ms |
|---|--:|--:|--:|--:|
| A fixed share of 32 | 0.46/0.39 | 1.8/1.5 | 1.6/2.1 | 5.1/7.3 |
| Plus the iteration's | 0.60/0.40 | 10.9/6.3 | 1.9/2.6 | 28/31 |
| A fixed share of 8 | 0.31/0.29 | 2.7/0.9 | 1.0/0.8 | 1.8/1.6 |
| Doubling from 1 | 0.33/0.29 | 2.4/1.4 | 1.5/1.2 | 3.3/2.9 |
| Doubling from 2 | 0.31/0.30 | 2.8/1.3 | 1.2/1.3 | 2.3/2.4 |

**A fixed window is too small for a saturated thread.** The thread refills it once in an iteration, in which it appends 30 blocks or more. The throttle then held
the clients beside an idle device. A fast drive would show that on every core count.

**The first fix was wrong by itself, and was measured only on two cores.** Submitting a write takes about 3 µs too, so a large window lengthens the iteration that justifies it. The flusher
then wrote each round in one burst, and the journal queued behind it. What the rule lacked is whether the flusher is behind at all.

The fixed share of 8 looks best on ext4, but its journal had filled to 15% in two seconds, against 8% with the doubling, so it may not have been keeping up.

**On tmpfs** a window of 1 cost a tenth: 288/289 against 341/307 thousand writes/s, because the writes no longer share a system call. Nothing queues there, so
a flusher yields only if its journal writes outlast an iteration. It also does not yield on a store with only large requests, or while a copy, a move or a deletion waits for it.

## Decision

**The window doubles from 1.** The flusher's busy time, which feeds the balancer, is weighted by the window. Commit 6a059baf had kept the window at the fixed share or above, because two simulator tests failed.
Both rules on the same kind of machine, with a 1 GiB journal and three alternating steps of 1.5 s. fio allowed 140,000 writes/s on the loop device and 81,000 on ext4, and its synchronous writes had a p99 of 0.39 and 0.67 ms.

| | At least the share (6a059baf) | **Doubling from 1** | Doubling from 2 |
|---|--:|--:|--:|
| Loop device, closed loop, thousands of writes/s | 140/136/140 | 144/143/143 | 139/142/144 |
| Loop device, 75,000 writes/s: mean, ms | 0.56/0.55/0.52 | 0.36/0.36/0.34 | 0.40/0.39/0.33 |
| Its p99, ms | 1.7/1.6/1.7 | 1.3/1.3/0.9 | 1.4/1.2/0.8 |
| ext4, closed loop | 70/78/75 | 71/69/75 | 67/66/65 |
| ext4, 40,000 writes/s: mean, ms | 1.43/1.03/0.96 | 0.92/0.97/0.60 | 0.98/1.36/0.75 |
| Its p99, ms | 3.8/5.6/3.2 | 1.8/1.9/1.2 | 2.0/2.7/1.8 |
| tmpfs, closed loop | 321/337/296 | 342/330/332 | |

Longer steps of 8 s on ext4, with a 2 GiB journal, are slower. fio allowed 77,000 writes/s, so **the closed loop misses 90% of that**. The journal absorbs part of a short step.

| ext4 | Closed loop | p99 at 43,000 writes/s, ms |
|---|--:|--:|
| At least the share | 61/58/57 | 221/4.1/4.0 |
| **Doubling from 1** | 52/61/59 | 2.9/2.1/2.3 |
| The same, with rounds of an eighth of the journal and a doubling for each twelfth | 59/74/81 | |

The last was not adopted. Its window is still small when the throttle starts, and the journal's rising fill may be much of its gain. In short steps, larger rounds alone gave 79/68/71 against 71/69/75, and
one journal write for each shard 66/68/66. Two shards instead of eight gave 82/84 on 2.3 cores, so the small batches of eight journals, each with a cache flush, are the likely limit.

### The two failures

Neither was caused by the window. They reproduced only on the revision on which they were first seen, and not after its rebase.

**`walbd_sim --seed 112 --snapshots` was a bug of the checker.** A named VM submitted its first writes, and its attachment was deleted 2.4 ms later, before any acknowledgement. A guest that had been saved earlier was then refused as outdated.
`AttachmentHistory` ignored every write of a deleted attachment, although a deletion undoes none. In `P7UnacknowledgedWriteOfADeletedAttachmentOutdatesASavedGuest` the next VM reads such a write, so P7 requires the refusal.
The checker now counts the writes that began before the deletion, unless the guest still had the volume after it.

**The write of 10.24 ms in `P9VolumesOfTwoGatewaysShareOneInstant` was a bug of the replica.** The first attempt of the group snapshot had missed its hold of 4 ms, and the second held writes for up to 12 ms. The first guess was the simulator's
disk stalls, but without them 22 of 400 seeds still had a write of over 5 ms. A commit that arrived in a mark without an entry woke no waiter until the journal wrote it, up to 10 ms later. So the command
learned of its marker in time only from the deferred third copy, whose entry and mark arrive together. `Follower::OnMark` now notifies the waiters. With the disk stalls, that test failed for 9 of 400 seeds before and fails for 3 now. Two
simultaneous stalls of up to 20 ms exceed its limit in any design, but those three seeds were not traced.

## Journal writes and cache flushes

The kernel already merges the flushes of all shards that are waiting at one time: a loop device counted 15,000 flushes for about 36,000 batches.

| Journal writes in flight | Loop device, closed loop | ext4, closed loop | ext4 at 40,000: p50, ms |
|---|--:|--:|--:|
| **Four a device, and one for each shard** | 138/141 | 56/59 | 1.5/1.2 |
| One for each shard | 143/140 | 58/67 | 1.3/1.3 |
| Four for each shard | 130/131 | 55/55 | 1.4/1.5 |
| Two a device; a shard waits for its turn for up to 1.5 or 3 ms | 143/140 | 64/62 | 1.3/1.1 |

The last doubles the batches and gains at most a tenth, as a shared flush would. Its timer kept the threads polling, which doubled their CPU time on ext4 and may explain the gain. A drive with
power-loss protection has no flush to share. `RWF_DSYNC` already becomes FUA where a device has it.

## The cost of submissions

Shares of a saturated thread's time on a loop device, from one profile on a busy Xeon. They bound what each option can gain.

| Part | Share | Option |
|---|--:|---|
| `io_uring_enter`, with the block layer | 5.1% | |
| Of it, pinning pages | 1.8% | Registered buffers. Not built: up to a journal of payloads would count against `RLIMIT_MEMLOCK`. Huge pages for the heap gave 93/81 against 91/58 thousand writes/s, within the noise |
| Of it, looking up the file | 0.2% | Registered files. Not built |
| Completions in the kernel | 0.7% | `DEFER_TASKRUN` and `SINGLE_ISSUER`. Not built: loops also move between threads |

On ext4, the profile showed io_uring's workers only in syncs and in the allocation of blocks. Overwrites stay on the shard's thread.

## Large writes

A profile of 1 MiB writes on a loop device had 27% in `memmove`, and only a third of that was the journal's stamped copy. A frame that had begun in the shared arena moved to an allocation of twice
its size, which read far into the next frame. That one then moved too, and a throttled replica copied it again to compact it. A stream now expects a large frame after a large one.
`node-sequential` on two cores of the busy Xeon took 1,697/1,540/1,435 µs a MiB, against 1,878/1,673/1,640.

Reusing huge pages for large batches gave 1,605/1,484/1,573, and was dropped. Stamping the payload in place would save the last copy, but a read or a replay may be sending those bytes.

## The mapped writer stays

[The mapping](node-write-path.md#one-tmpfs-file-several-threads) serves no deployment. Without it, though, all shards queue on one inode lock at about 400,000 blocks/s, which no device has either, and a loop
device has one kernel thread. The mapping's 1.9 µs a block on each thread is the closest available model of a multi-queue drive, whose submission and completion cost about as much.
So it stays, and each published figure names its medium.
