# The first runs on separate machines

**Problem.** Every timeout and window had been tuned on loopback, and every fault test ran on one
kernel. [scale-out.md](measurements/scale-out.md) has the current figures; this entry has what went wrong.

## Method

A history needs one clock, so each volume's clients run on one machine, and move between a local
gateway and remote ones. Merging the histories of several machines was not built: their clocks agree
within tens of milliseconds, which is ten requests, and would hide most stale reads. The checker takes
addresses and injects no faults, so it runs on any cluster.

## Findings

| Run | Symptom | Cause | Change |
|---|---|---|---|
| A power cut of everything, then one machine destroyed | Two volumes stalled for 87 s, until their clients exited. Their repair stalled too. | A new session waits 10 s for the third replica after a crash. These clients gave up after 1 and 8 s, so each attempt started the wait again, and displaced the maintenance writer. | The replica counts the wait across sessions. The same faults then stalled such clients for 24 s, of which the nodes were down for 5. |
| 1 MiB writes, no fault | Replicas left the writer's window, and some resynced. | Three assumptions that hold only if the stores are the bottleneck. | [slow-replica.md](slow-replica.md) |
| Partitions between NBD clients and their gateway | **Stale reads**, a violation of P2 and P3. | A retransmitted write of a closed connection. | [nbd-reconnect.md](nbd-reconnect.md#clients-on-another-host) |
| The same, with the first fix | Three of eight clients hung. | The probe itself. | The same entry |

For the first, keeping the gateway's attach running after its client has left was considered. It does
not cover a client that alternates between gateways, which was the failing case.

The expected trouble did not appear. With 2.5 ms round trips, no timeout of the attach, the reads or the
heartbeats needed a change. A partition, pause, power cut, 50 ms of delay or 10% of loss on one of five
nodes stalled no steady client for 0.2 s, the shortest stall that was recorded.

## Spreading clients over etcd

Every process used the first endpoint until it failed. At 600 nodes one member had 1,442 descriptors and
the others under 30. It needed 0.6 cores. Nodes and gateways now start at the CRC32C of their name. A
random start for every client was built first and dropped: an operator could no longer put a dead member
last for commands, and a fault test could not know which member a command used. The 600 machines were
not measured again.

## Not changed

- A dead or paused etcd member delays an attach by one request timeout, up to 6 s as measured, and a
  command by 2 s. Hedged reads would hide that.
- A new leading controller starts `node_down_timeout_seconds` again.
- With 600 peers, one small message at a time is the worst case for a tunnelled network: a client that
  sends 17,000 writes/s to 48 nodes at depth 256 could not sustain 3,000 requests/s to 600. In the worst
  machine the tunnel and the other system services took 1.4 cores and the gateway 0.5.

## An upgrade, and faults on confined gateways

At 8cefeaa, on seven machines with a round trip of at least 2 ms: one for etcd and the controller, four nodes with
`--volatile-cache`, and two gateways. `check_deployment.py` ran on both gateways' machines.

| Phase | Requests | Result |
|---|--:|---|
| A cluster that 0.1 had issued and started was upgraded, one process every 8 s, and switched to version 2 | 0.71 million | No violation. No stall reached 0.3 s, and the longest request took 0.13 s. |
| Both gateways were reissued as confined. Then 17 faults in 135 s: power cuts and pauses of nodes, partitions of any machine, and killed gateways | 1.6 million, on both front ends | No violation, and no replica was replaced. The only stalls over 5 s were of a host that was cut off, and of clients that attached while etcd was. |

## Several threads for a store

A build between 6fabb0a and bc0a659 against release 0.1, on three nodes and four gateway machines of 8 cores, at an MTU of 1,500. Each store
was a file on ext4. There were 200 prefilled volumes of 4 MiB, and three alternating runs of 12 s. The journals had wrapped at most
twice, so the runs do not meet the suite's conditions. "Bare" is a program that exchanges the same requests over 600 unencrypted connections.
CPU time is that of the processes, per replica write for a node and per write for a gateway.

| Load | | Bare | 0.1 | New |
|---|---|--:|--:|--:|
| Closed loop | writes/s | 25,139, 25,314, 26,707 | 21,373, 26,646, 28,341 | 22,038, 27,706, 30,101 |
| | node, µs | 22, 21, 20 | 42, 36, 34 | 78, 68, 65 |
| | gateway, µs | 51, 50, 46 | 126, 109, 103 | 140, 152, 151 |
| | packets a write | 15.5 | 15.2 to 15.7 | 15.5 to 15.7 |
| 14,000 writes/s and 30% reads | worst gateway's p99, ms | 16, 18, 8.9 | 384, 50, 13 | 86, 22, 10 |
| | node, µs | 29, 26, 27 | 62, 66, 68 | 89, 89, 88 |
| | gateway, µs | 105, 107, 107 | 186, 183, 173 | 274, 287, 286 |
| One volume at depth 1 | writes/s | 354, 622, 650 | 367, 423, 506 | 377, 376, 463 |
| | node, µs | 107, 56, 67 | 413, 326, 274 | 399, 406, 311 |
| | gateway, µs | 198, 116, 97 | 450, 432, 413 | 196, 252, 209 |

**There is no gain, and the fleet load costs more CPU time.** Each machine's tunnel has one thread, which took 0.76 to 0.96 cores on the
nodes, so the bare network is no faster. A store's loops were busy for 0.89 cores while its process used 1.89. The rest is probably two
threads that poll. Release 0.1's gateway stopped polling when its requests took over 600 µs, and [the new rule](thread-pool.md#waiting)
does not know their latency. That should return.

The same build passed 23 faults in 123 s on four nodes with `--volatile-cache`: power cuts of one node and of all, pauses, partitions and killed
gateways. `check_deployment.py` found no violation in 1.7 million requests. With single faults, the longest stall was 23 to 25 ms when a node
failed, and 12 to 71 ms when it returned. After one gateway kill, stalls of 0.2 to 0.7 s recurred for 4 s, which is unexplained.
