# Attaching 40,000 volumes at once

## Problem

After a restart of the whole cluster, every client reconnects within a second. Each stage of an attach
has a timeout that assumes a short queue. At 600 nodes, with 5,000 volumes on each of eight gateways,
four of those queues were long. None of this showed at 60 nodes.

## What failed, in the order found

Figures are from `bench/fleet --nodes 600`, on a busy machine unless noted.

| Symptom | Cause | Change |
|---|---|---|
| NBD clients were refused with an etcd timeout. | 5,000 lookups a gateway waited for 128 HTTP connections, with their timeouts running. | `BatchingStore` reads up to 128 keys a request, four requests at a time, and queues without a timeout while etcd answers. All volumes then attached in 6.8 s, without TLS. |
| With TLS, `status` showed 74 to 95 of 600 nodes up, and a bulk creation filled the few stores that had answered. | The 2 s timeout of each request included the client's other 599 handshakes. | A survey waits for as long as replies keep arriving. |
| Those handshakes took 1.5 s of CPU time in `status`. | The machine's OpenSSL configuration preferred P-384 for the key exchange. | X25519 comes first: 0.5 to 0.65 s, for all of `status` without volumes. |
| With TLS and twice the connections, the attach took 27 s and 581 CPU-seconds on a quiet machine, and made 29,000 etcd requests. | All 4,800 handshakes of a gateway started at once on one thread, and had 5 s. Writers without a quorum asked etcd for a newer layout. A third member whose promise came late had to replay the epoch-start entry from a peer, over another new connection. | A gateway admits 128 attaches at a time. A writer keeps an epoch's first 16 entries for a late member. A burst of handshakes uses four threads. |

The causes in the last row come from reading the code against the request and CPU counts. Its three
changes were measured only together, on a quiet machine: the attach fell to 9.6 to 11.3 s, 220 to 238
CPU-seconds and 6,600 to 8,300 etcd requests, and the restart from 30 s to between 13 and 15 s.

## Details

- A permit ends after 1 s, because a volume without a quorum never attaches and must not block the
  others. It is taken after the lookup, which would otherwise lose its batching.
- The first version kept entries for a member for as long as it was being asked to promise. A paused
  node is asked forever, so each of its volumes held 16 MiB, and the simulator's memory bound failed.
- Nodes that restart under a running gateway are not paced: its connections return as each node does.
