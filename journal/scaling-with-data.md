# Scaling with real data and load

**Question.** Does the rate grow linearly from 12 to 48 nodes that each hold over 1 GiB? At 60% of that rate, do a lost node and a lost rack
stay within twice the latency of a control, and does the rebuild get shorter? One machine cannot answer it, because its cores are the limit
long before the 12th node's.

## Method

Commit eb3c8478 on VMs of two cores, with one host for three nodes, and racks of three nodes. Each node has 200 replicas of 8 MiB, all written, in a
file on ext4 with a journal of 512 MiB. The load is the fleet load from [`bench/phases`](benchmark-rows.md#separate-machines), in steps of 15 s.
`node_down_timeout_seconds` is 10, and a loss is a partition.

The machines' network is tunnelled in software on their own cores, with round trips of 2 ms or more. Their processors differ, and the hosts lost a quarter of their time to the
hypervisor. The bare network is `nbdkit null` on every node under the same mix of messages, with its writes divided by three. Each fault ran once.

## Rate

| Closed loop, thousands of writes/s | 12 nodes | 48 nodes | Of linear |
|---|--:|--:|--:|
| walbd | 78.7, 75.7, 67.0 | 181.0, 181.1, 174.0 | 60% |
| The bare network | 73.8, 70.9 | 170.6, 177.5 | 60% |

**The target of 90% is missed, and the network is the limit.** walbd equals the bare network at both sizes. The hosts are saturated, with 36% to 41% of their time in the kernel and the tunnel.
A host with four times as many peers batches less: a write cost its gateway 26 and 34 µs, and its three nodes 121 and 183 µs.

## Faults

The rate is 60% of the highest one that was tried and that all hosts together completed within 2%: 14,000 writes/s on 12 nodes, and 28,000 on 48.
Those higher rates already had a p99 of seconds on some hosts.

| Write p99 in ms: the median host; the worst host | 12 nodes | 48 nodes |
|---|--:|--:|
| Control | 47; 224 | 40; 188 |
| A node is lost | 52; 196 | 43; 633 |
| Its rebuild | 43; 167 | 41; 3,523 |
| Control again | 45; 333 | 46; 1,602 |
| A rack is lost | 52; 3,674 | 46; 233 |
| The next step | 43; 75 | 41; 1,032 |
| The rack returns | 58; 604 | 38; 86 |

- **The median host stays within 1.3 times the control.** The worst host does not, but it varies ninefold between two controls on 48 nodes. On 12 nodes, the rack was a quarter of the cluster.
- **A node's rebuild took 10 s on 12 nodes and 6 s on 48,** after the timeout. A rack's took 16 s on 48. On 12 it is a mass outage, and is not rebuilt. The figures of 48 nodes are from a run at 55,000 writes/s.
- **No promise was violated.** `check_deployment.py` recorded 16 volumes in each of three runs, 5.3 million requests in all. Its longest request took 1.3 s. The load generator found no wrong block, and 200 sampled volumes had identical replicas on each cluster.

## What went wrong

- The first fault runs used 60% of the closed loop's rate. The open loop batches less, and could not sustain it: the busiest volumes queued for 9 s, with or without a fault.
- With every node up, a sequential prefill left up to 168 of 800 volumes degraded for 18 s, and `status` twice counted a saturated node as down.
- After a rack's return to an overloaded cluster, almost no replica caught up for 13 s. The cause is not known. At the lower rate all were current after 11 s.
