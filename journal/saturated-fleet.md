# A saturated fleet

**Problem.** [On 372 nodes](where-the-time-goes.md) the peak took 2.3 times the bare network's time, and the stores throttled beside idle disks. The suspects were the flusher's steps and window, the smaller
journals and the pacer.

**Cause.** Packets take most of a saturated machine's time, and walbd sent more of them for a write the longer its queues were. Its timers assumed a latency below 10 ms, and the latency was 200 to 500 ms:

| Timer | Effect at that latency |
|---|---|
| A mark waits 10 ms for an entry | Each acknowledgement caused a mark to all three members, and each mark another acknowledgement |
| A read is hedged after at most 25 ms | Nearly every read asked the third member for a confirmation |
| The pacer's turns last 5 ms | A volume with 30 writes/s sent each write alone. Nearly all volumes were paced, because each has a slowest member |
| An unstable entry is spilled after 300 ms | Rounds spilled all the time, and the stores throttled |

## Decision

`SendBatcher` records the missing fact, the *overload delay*: by how much a volume's write latency exceeds its lowest one plus 20 ms, up to 1 s. It is zero on a healthy cluster, on a long path, and for a volume with
256 KiB or more outstanding.

- Writes and reads leave together, every 7/8 of that delay. A write leaves at once if no other is uncommitted. A read waits only if reads are slow too.
- Marks wait that much longer, and the pacer admits a batch at a time, at the same mean rate.
- A read that is within its usual service time asks for no further confirmation.
- A store [reports a higher stable seq](commit-marks.md#the-reply-to-a-mark) with its next acknowledgement.
- The flusher waits 2 s for a mark while its backlog is below a quarter of the journal and 32 MiB.

## Method

Every run has 200 replicas of 100 GiB on each one-core node, a store that is a sparse file on ext4 with a 128 MiB journal, and a two-core host with 200 volumes for every three nodes. Each volume has its own connections,
and the load addresses 2 MiB of it. The peak is the closed loop at depth 8 with 30% reads. The limit is `nbdkit null` [as before](where-the-time-goes.md), whose requests never share a packet on purpose, so walbd can exceed it.
The machines' network is a software tunnel on their own cores, and they lose about 30% of their time to the hypervisor. A real network card makes packets cheaper, and the gain smaller.

## Six nodes on one machine

Each node had a core and a network namespace, behind a tunnel that spent 30 µs a packet and 10 µs a KiB. These are single runs of 6 s with prototype switches, which are not in the history, and each row adds to the one above.

| | Writes/s | TCP segments a write | Spills |
|---|--:|--:|--:|
| Before | 4,030 | 12.6 | 7,018 |
| Marks wait one commit latency | 4,700 | 9.1 | 5,388 |
| Later hedges, and no reply to a mark | 5,540 | 8.2 | 5,749 |
| Spills after 5 s, and batches every half latency | 6,954 | 5.2 | 0 |
| Batches every 0.9 latencies | 7,736 | 4.5 | 0 |
| The limit | 7,129 | 6.8 | |

The run with the later spills alone was lost to a stall of the shared disk.

## 36 nodes

**Question.** The six nodes are equal, so they showed no pacing, throttling or lost copy. Which change matters on uneven machines? Cells are thousands of writes/s, in runs of 10 or 15 s. Runs of one build differ by up to 15%.

| Variant | Peak | Throttled |
|---|--:|--:|
| The limit | 108, 112, 111 | |
| Release 0.4 | 70 | 5% |
| Before | 72, 63, 62 | 3%, 6%, 1% |
| Only no pacer | 97, 95 | 25%, 27% |
| Only a flush window of 256 and large rounds | **51** | 20% |
| Only spills after 5 s | 65 | 2% |
| Prototype: later marks and hedges, and no reply to a mark | 76 | 4% |
| That with later spills; with batches; with both | 83; 101; 90 and 89 | 0%; 3%; 0% |
| With both and the larger flush window | 93 | 0% |
| First `SendBatcher`, which measured from the numbering of an entry | **68, 64** | 2%, 1% |
| The pacer admits batches, and spills wait 2 s (d9b61a1f) | 84, 80 | 2%, 2% |
| **The delay includes the wait for the pacer (8ef49f50)** | 92, 96 | 3%, 1% |
| A member may lag by one more overload delay (759064f6, reverted); by two | 100, 95; 99 | 1%, 3%; 2% |

- **The flusher's window was a wrong guess.** Smaller journals were not tested alone.
- **Without the pacer the third copies fall behind.** The worst host's volumes lacked 24,811 entries in total after 15 s, against 700 to 3,800 with it.
- **The first batcher gained nothing,** although the prototype had. The likely reason is that pacing moves the queue into the writer, where it did not measure, and that the pacer released single entries.
- The later spills' gain in rate is within the noise. Only those runs had no throttling at all.

## 180 nodes: where the time goes

**Question.** 36 nodes show 1.8 times the limit's time, but little throttling and no lost copy. Does the gain hold closer to the size that showed both, and with a node and a rack lost at the peak?

These are three alternating runs of 15 s with 60 hosts and 12,000 volumes. "New" is the logic of 8ef49f50, built before it was rebased onto other changes of the writer. 54 million blocks were checked, with no mismatch or reconnect.

| Peak | Release 0.4 | New | The limit |
|---|--:|--:|--:|
| Thousands of writes/s | 230, 249, 250 | **415, 409, 435** | 439, 435, 448 |
| Time over the limit's | 1.90, 1.75, 1.79 | **1.06, 1.07, 1.03** | |
| Median host's write: typical, ms | 294, 279, 266 | 136, 132, 131 | 166, 163, 159 |
| Its slowest 1%, ms | 768, 730, 839 | 617, 684, 587 | 646, 644, 625 |
| Longest stall, s | 2.2, 3.3, 2.6 | 1.6, 1.5, 1.5 | 18 in the third |
| A node's µs a replica write; a gateway's µs a write | 42, 36, 36; 90, 84, 83 | 27, 27, 26; 51, 51, 48 | 17; none |
| TCP segments a write, with the tunnel's | 41, 40, 40 | 25, 25, 25 | 29, 29, 29 |
| Throttled | 5%, 5%, 3% | 2%, 3%, 0% | |
| Entries that the worst host's volumes lacked, at most | 4,132, 6,175, 2,040 | 3,448, 4,096, 879 | |

| Third run | Half, 90% and the last host done, s | Until 90%, nodes: computing, sending, disk, idle, stolen | The same, hosts | Why the last were last |
|---|--:|--:|--:|---|
| 0.4: 41,980 writes a host | 10.0, 12.3, 15.0 | 6%, 64%, 0%, 0%, 31% | 10%, 56%, 0%, 7%, 28% | Processors a fifth slower |
| **New: 62,339 writes a host** | **8.7, 11.3, 15.0** | 8%, 63%, 0%, 0%, 29% | 12%, 55%, 0%, 10%, 24% | 28% stolen against 23% |
| The limit: 62,482 writes a host | 8.3, 10.5, 15.0 | 1%, 62%, 0%, 0%, 37% | 9%, 55%, 0%, 14%, 22% | 28% stolen against 19% |
| 0.4: write 23 GiB sequentially | 17.8, 19.4, 20.6 | 6%, 45%, 0%, 31%, 17% | 8%, 39%, 0%, 39%, 15% | Like the first. Nodes throttled for 37% of the time |
| New: the same | 16.4, 18.2, 19.7 | 6%, 36%, 0%, 47%, 11% | 7%, 30%, 0%, 55%, 9% | Like the first. Nodes throttled for 21% of the time |

**This size does not reproduce the factor of 2.3 or the 81% of throttling,** so neither is shown to be gone on 372 nodes.

**Three current replicas throughout is not met.** No replica left its writer's window in either build. But from the start of the peak, `status` showed up to 119, 37 and 0 volumes with a replica behind, against 1, 151 and 7
for release 0.4. It also showed single nodes as unreachable, and [replicas as missing](bugs/late_probe_reply_makes_replicas_missing.md). It took up to 14 s under this load, so a run has few samples.
In the sequential phase, which starts with the attach, both builds had 260 to 630 resyncs, and up to 2,465 degraded volumes for some seconds. Their cause was not traced.

### A node and a rack lost at the peak

One run of 60 s with the new build, and `node_down_timeout_seconds = 45`. One machine was destroyed after 12 s. From 29 s, a rack of 12 nodes was partitioned for 18 s.

- The run averaged 387,000 writes/s. About 90 volumes had two replicas among those nodes, and the longest stall was 26 s.
- All volumes had three current replicas 36 s after the rack's return, and 23 s after the load's end.
- 16.7 million blocks were read and checked, with no mismatch. `check_deployment.py` found no violation in 268,000 requests to 48 further volumes, 15 of them with a replica on a lost node.
- `volume verify` passed for the 11,990 volumes that it reached in the time left.

## Below saturation

One run each on the 180 nodes.

| Offered writes/s | | Release 0.4 | New | The limit |
|--:|---|--:|--:|--:|
| 21,000 | Typical write and slowest 1%, ms | 2.4, 6.7 | 2.3, 7.1 | 1.4, 7.1 |
| | Segments a write; nodes idle | 116; 54% | 116; 54% | 63; 79% |
| 84,000 | Typical write and slowest 1%, ms | 25, 120 | 17, 79 | 1.5, 26 |
| | The worst host's slowest 1%, ms | 3,590 | 675 | 98 |
| | Segments a write; nodes idle | 76; 8% | 72; 10% | 51; 55% |

**A quiet volume's write still takes 1.8 times the limit's segments.** A store that does not answer a mark sends a pure TCP acknowledgement instead, and a volume that writes less than once a second still gets the report.

On the six local nodes without the tunnel's cost, at 28 writes/s a volume, the first `SendBatcher` build sent 8.6 segments a write against 10.4, and the limit 8.3. That is one run, which also includes the batching.
The headline row `hosts-p99` was not run with these changes. The omitted replies are its only saving, by reading at most 0.6 of about 7 segments, which cannot raise it from 106,000 to 150,000 writes/s.
Sleeping shards were not tried, and [datagrams](gateway-write-path.md#packets-of-the-fleet-load) were measured earlier.

## Costs

- Under overload, a request that follows another may wait in the writer for up to 7/8 of the overload delay.
- Under overload, members learn of a commit later by up to that delay. That widens [the window](gateway-write-path.md#quiet-volumes) in which an unnoticed rollback of the other copy loses the write.
- A path that becomes slower for good counts as overloaded until the writer's session ends, which [can double a write's latency](bugs/batcher_delays_writes_on_long_path.md).
- Peers retain an idle volume's last entries for up to 1 s longer, and a dead writer's tail holds up a lightly loaded flusher for 2 s instead of 0.3.
