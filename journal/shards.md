# Shards in the node: routing, threads and moves

[shard-format.md](shard-format.md) has the design on disk. The moves and the balancer below were [removed after release 0.4](shard-moves.md).

## Problem

One loop ran the logic of all replicas of a store, at 15 to 22 µs a write, and 150,000 writes/s allow 6.7. [Relays](device-threads.md) had
moved its sockets and disk writes to four other loops, at the price of two to four hand-offs a write. A prototype with 10 µs of logic a write
reached 50,000 to 75,000 writes/s at a p99 of 1 ms in that design, and 125,000 to 200,000 with a journal on each of six threads.

So a thread now owns a shard: its connections, replicas, journal, dirty map and flusher. What remained to decide is how a request finds its
thread, since a store has one address and its clients know nothing of shards.

## How a request reaches its shard

| Option | Result |
|---|---|
| A port for each shard | Not built. Layouts, certificates, firewalls and the controller would all learn of shards, and a move would change a layout. |
| Forward every request to the owner | Not built. It is the relay again: two hand-offs a write. |
| The replica follows its writer's connection | Not built. It needs no change on the wire and no further connection, but every attach would wait for the checkpoints of a move, which a full file system blocks. |
| Forward light sessions, and redirect busy ones | Not built. A live session would have to change connections in order, or give up its claim. |
| Redirect every request | Not built. The controller would hold eight connections to each store, and a creation needs a decision anyway. |
| **Redirect sessions and transfers, and forward the rest** | Chosen. `Exchange` follows a redirect by itself, so the writer, the controller and the commands did not change. |

The listener's loop reads a connection's `Hello` without consuming it, and moves the socket and its TLS state to the shard that it names.
A first attach therefore costs a second handshake, unless the replica is in shard 0 or the client remembers its shard.

One router on shard 0 has the only directory. A map under a mutex would save a hop for rare requests, but a lookup could then be outdated by
the time that its request arrives. With one sender, the order of the posts is the proof: a request finds its replica, and a status that asks all shards at
once misses only the replicas that are moving, which the router adds. That matters, because an omitted replica looks lost to the controller,
and a deletion of an unknown replica succeeds.

The simulator runs this code with a loop for each thread (`walbd_sim --shards`). `EventLoop::Post`, `EventLoop::MoveStream` and `Device::Share`
are all that it had to learn.

## Moves

A move destroys the `Replica` and creates it again in the other shard, as a restart of its store would. Carrying the object over would keep its
claim, but its timers, tasks and connection all belong to one loop. The reservation that follows a restart protects the claim instead.

All three stores of a volume see the same load, and would move the same replica at the same moment, which stops its client. A replica therefore stays if its
writer's marks show that a peer has stopped acknowledging. That leaves the moves that start within 20 ms of each other, so the members also take turns by the clock.

The first version moved one replica at a time, each after a random delay. A move took 70 to 530 ms on a saturated shard, not the expected few, because
each step of its checkpoints waits for a whole iteration of that loop. After a split, 200 replicas left shard 0 at three a second. The moves of one plan now run together.
Thirteen then took 0.5 s in all, on cores that compilers also used; that run moved 23 replicas in its last four seconds. On an idle machine it was not measured.

In a closed loop the balancer stops early. A few replicas that have a thread to themselves keep it busy, so it takes no more, and those that remain in
shard 0 have a higher latency. With the first version, four threads were busy within 3 s, but the p99 stayed at 8 ms beside a median of 0.1 ms.

The balancer divides a thread's utilization among its replicas by their request counts. It ignores request sizes, and that a thread batches less
after it has given load away. The next report corrects both.

New replicas are spread at once. Filling shard 0 first would keep an idle node on one thread and one connection a client, but a rising load would
then saturate that shard for the seconds that its moves take, and end just below the threshold and not evenly spread.

## A rollback

One journal marked all replicas of an old disk suspect in one batch. Eight journals do not, and the first version lost the finding in a crash between
them, because the reported replica was suspect by then and accepted no further report. That replica now journals the finding before its own mark.
A store that starts with it marks every replica again. A property of shard 0 would have needed the same order between two threads.

## Measurements

Commit fabe105f, with the relays, against d1c6e36b, which differs only in the shards. An idle 32-core EPYC, tmpfs, loopback, three alternating
`bench/run --quick` runs of 4 s. Such runs do not meet the suite's conditions, and in three runs of `hosts-closed` the machine was not idle.

| Row | Relays | Shards |
|---|--:|--:|
| `node-closed`, one node on six cores, thousands of writes/s | 181/178/178 | 296/313/297 |
| Its µs a write | 26.9/27.9/26.1 | 20.3/19.2/20.2 |
| `hosts-closed`, thousands of writes/s | 129/133/113 | 147/165/151 |
| Its node µs a replica write | 33.0/31.5/36.3 | 29.3/27.7/28.8 |
| Its p99, ms | 4.1/4.0/4.8 | 5.3/4.8/5.2 |
| `write`, 8 volumes at depth 32, thousands of writes/s | 143/139/138 | 440/467/452 |
| `one-volume`, thousands of writes/s | 182/178/191 | 175/188/189 |
| Its cores | 10 | 4 |

In `hosts-closed` the three nodes, the gateways and the client share the machine, so it gains least, and its p99 is worse. The target of 13 µs a
replica write is missed.

One volume did not get faster. Against one node alone, at depth 256 on a busy machine, it gave 209/193/128/196 thousand writes/s on one core.
Commit f941ddae gave 118/112 when its pool stayed on one thread, and 215/254 on three.

**The full cluster's rate at a p99 of 1 ms fell.** Against release 0.3, 28540e1e had 1.9 times the rate in `node-p99` (193,600 against 103,000), 0.56 times in `hosts-p99` (37,100 against 66,400), and no
gain on a loop device (132,000 against 138,600, at 52 µs a write against 41). The suspected cause of the second is that 24 shard threads each sleep about once a write, where the earlier stores polled.

### Faults with the default shards

Four nodes with eight shards and `--volatile-cache` ran `check_deployment.py` on 12 volumes, beside a checked load on 24 more. Every few seconds one, two or all nodes were killed, one was paused or
stopped, or a gateway was killed or restarted in place. Two runs of 110 s at 28540e1e, with 50 faults and some moves between shards, had no violation and identical replicas. A cluster of release 0.3 was
also upgraded under a checked load, split its stores and lost its power, with the same result. A model that wrote none of the code ran both.

### Idle cost

A client thread needs one connection for each shard in which it has a session. With one volume a host, as in the fleet load, that is one connection
as before. A first attach adds one to shard 0 for 10 s.

One node with 200 attached volumes, each on its own connection, and one write a second in all. Two runs on a heavily loaded 32-core VM:

| Shards | Sockets after the attaches | Later | Wakeups/s | CPU, ms/s |
|--:|--:|--:|--:|--:|
| 1 | 204 | 203 | 34/34 | 6.0/7.6 |
| 8 | 379 | 203 | 99/103 | 17.5/15.0 |

The connections and heartbeats are the same, but **the idle CPU time is not within that of one shard**. Two client threads send their heartbeats in
bursts, which one thread handles in one wakeup. Each shard also has 2.5 timer wakeups a second: its heartbeats, the check for a pause, and the watchdog.

`bench/fleet --nodes 600` was not run. Its journals of 8 MiB allow one shard, so it would show no change. With eight shards, its 64 gateway loops, which
have three replicas on each store, would have held about 99,000 connections in place of 38,400.

### Matching loops and shards

Those connections disappear if a volume has the same index in its gateway and in its stores. Moving an empty replica to the shard of its first attach was not built: a
gateway assigns its loops anew at each start, and an imported volume is not empty. So the index is the volume's id modulo 8. The table is from a model of the placement rules,
with 40,000 volumes, 600 stores of eight shards, and 8 gateways of eight loops.

| Rule | Connections | Replicas in a store's fullest shard, of a mean of 25 |
|---|--:|--:|
| One shard | 36,700, of at most 38,400 | |
| The shard with the fewest replicas | 100,000 | 25.0 |
| A random id decides | 37,800 | 32.4 |
| A random id, unless its shard has a third more than another | 48,300 | 28.5 |
| **The same, and the creation chooses the id whose three shards have the fewest** | 38,400 | 25.8 |

Random ids alone would load the fullest shard 30% more in every cluster, to spare only dense gateways.
A replica that the balancer has moved, or that a split has left in shard 0, can still cost a connection.

### Fewer, busier threads

A thread that has few events sleeps once a write. On an idle machine a write then cost 46 µs at 14,000 events/s a shard and 65 µs at 4,000, against 20 µs
on a busy shard. `hosts-p99` at 90,000 writes/s, with 24 shard threads on the machine, took 22 cores and had a p99 of 3.8 to 7 ms (single runs).

`share_threads` gives the shards' loops to the gateway's `LoopScheduler`, which packs them onto threads up to 70% utilization. No replica moves for that.
The idle measurement above, repeated later:

| | Wakeups/s | CPU, ms/s |
|---|--:|--:|
| One shard | 45/49 | 3.7/4.6 |
| Eight shards, fixed threads | 112/111 | 4.5/4.5 |
| Eight shards, shared threads | 46/54 | 4.1/4.4 |

The CPU times suggest that the twofold difference above was largely the machine's load.

`node-p99 --rate 150000 --quick` for 3 s, alternating on a 32-core EPYC with 1 to 44 s of vCPU wait a run. The journal did not wrap often enough for the runs to count.

| | Fixed threads | Shared threads |
|---|--:|--:|
| p50, ms | 0.094/0.109/0.104 | 0.076/0.082/0.050 |
| p99.5, ms | 1.01/1.02/0.81 | 1.04/0.68/0.79 |
| p99.9, ms | 1.74/1.99/1.78 | 4.29/1.35/1.40 |
| Cores | 5.8/6.0/5.9 | 6.0/6.0/6.0 |

At that rate both use all six cores, and neither is clearly better. In the full cluster, [shared threads won](tail-latency.md), and the switch is gone.

## Left

- A store that has not been split runs on one thread, which [offloads some system calls](unsplit-store.md). That is every store during a rolling upgrade, and one with a journal below 128 MiB.
- A volume has one thread in each store, and its shard's part of the journal.
- The bounds on a confined gateway's connections and unread replies hold for each shard, so they are up to eight times as large for a store.
- With fewer threads than shards, the journals of the other shards stay unused.

## The detailed rules, as of commit 784d5b95

### Shards

A store has [up to eight shards](shards.md): one for each 64 MiB of journal, and fewer on a small device.
A shard's thread decrypts, checks, journals, acknowledges and flushes the writes of its replicas, so no write passes between threads.
A node divides its usable cores among its stores, and a store gives new replicas only to as many shards as it has threads.

Shard 0 also has the listener, the etcd client and the *router*, which knows the shard of each replica.

| Request | Path |
|---|---|
| A writer's session, a transfer of blocks | Runs on a connection of the replica's shard. Any other connection answers with a redirect, which the client remembers. |
| Creation, deletion, a layout | The router forwards it to the replica's shard, from any connection. |
| Status, activity | The router asks every shard and merges the replies. |
| Revocations, tombstones | Shard 0 executes it. |

So the controller and the commands do not know of shards. A client thread has one connection for each shard in which it has a session.

**Placement.** A volume's id modulo 8 names its shard in each store and its loop in a gateway, so a loop normally has one connection to a store. A creation chooses the id
whose shards have the fewest replicas. If the named shard is 75% utilized, or has a third more replicas than another, a new replica goes to the one with the fewest.

**Moves.** A shard that is 75% utilized for 0.5 s, plus 1 s for each 100 GiB that it holds, gives replicas to threads that remain at least 25 points less utilized than it was.
Its busiest replica stays, and small replicas go first. Up to 32 move together, and a move copies no block. The replica stops for a few checkpoints,
which take up to half a second on a saturated shard, plus 5 to 30 ms for each GiB that it has written at random, and 5 to 20 s on a saturated shard of a full node. Its writer then attaches it again.
The other two replicas form the quorum meanwhile: a replica does not move while another member has stopped acknowledging, and the members
take turns by the clock to start moves. Where the nodes' clocks differ by half a second, two moves can overlap, and the client waits for the shorter one.
A replica also stays while it resyncs, has damaged blocks, or has not finished the audit of its holes after an upgrade.

**Failure.** The device is the unit of failure: a failed write or sync of one shard stops all, and a rollback makes the replicas of all suspect.

**The split.** A store of format version 3 has one shard. After the format upgrade to version 4 it closes and opens again by itself, at a random
time within 5 s for each node of the cluster, and only while each of its volumes has a current quorum without it. All its replicas
start in shard 0, and move when their load calls for it.

### Threads

A store runs its shards' loops, and a gateway its I/O loops, on [as few threads as the load allows](tail-latency.md). Loops share a thread up to 55%
utilization while the machine has idle cores, and up to 80% otherwise. Threads are added after 40 to 80 ms of overload. A loop moves only between iterations, so its objects need no locks.
An iteration handles at most 16 ready descriptors.

A thread polls before it sleeps, for up to 1 ms, while it is at least 25% utilized or the requests of one connection follow each other closely.
One volume with back-to-back writes thus keeps a core busy on its gateway and on each of its stores. Any other thread sleeps at once, and so does
one that loses over 3% of its time to other threads while it polls.

The shards of a store on tmpfs write through a shared mapping of the file, because `pwrite` would serialize them. The file's pages then count in the
node's resident memory as `RssShmem`. A store on a disk is not mapped.
