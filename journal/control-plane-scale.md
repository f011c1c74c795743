# Keeping the control plane cheap at 600 nodes and 40,000 volumes

## Problem

The targets are 40,000 volumes created in 60 s, `status` in 1 s, and etcd traffic and idle CPU that
grow with neither the I/O rate nor the volume count. etcd commits about 2,500 transactions/s, so
replica state cannot live in it. And `status` must not say "ok" a moment after a fault, so it cannot
read a summary that a controller wrote earlier.

## Decisions

**etcd holds intent; stores hold state.** A volume record changes only with its membership, size or
lifecycle. `status` and the controller ask the stores, one request per store. A node sends one lease
renewal every 3.3 s, and one transaction a second while a journal moves.

**The JSON gateway through libcurl** came first, not gRPC++, whose generated code takes 72 CPU-seconds
to compile and which runs its own threads. JSON and base64 on both sides limited a listing. Access
control then required gRPC ([tls-authentication.md](tls-authentication.md)).

**Progress has one key per node, and each store has a pointer to it.** A disk can move to another
node, so its progress must be found by store id. Scanning all progress keys at start would read
360,000 keys when 600 nodes restart. A key per store would multiply the writes by the disks per node.
The pointer is written once per start. Publication is a compare-and-swap of a merged value, because
a request that timed out can still be applied after a newer one.

**Placement samples.** One `volume create` asks 24 random stores for their reservations and takes
the best three. A bulk creation asks every store once and then counts its own choices. Up to one
volume of random noise is added to each score: without it, equally full stores would keep forming
the same triples, and a lost node would be rebuilt from two peers.

**Surveys are paced by size.** The controller surveys 1,000 volumes per second of interval when
nothing happens (every 40 s in the full fleet), and 20,000 for 15 s after a node registers or loses
its lease. Most faults announce themselves that way.

## Measurements with stub stores

A real single-member etcd 3.4 on ext4, and stub stores on Unix sockets that keep no data, so these
are the costs of the control plane alone. The 32-core machine was busy with other work (load average
8 to 32), and the spread shows it.

| | 60 nodes, 4,000 volumes | 600 nodes, 40,000 volumes |
|---|---|---|
| Bulk creation, 96 at a time | 2.8 s | 20, 21 and 41 s |
| One more creation | 20 ms | 55 to 67 ms |
| Replicas per store | 200 to 201 | 199 to 201 |
| Listing, one range in pages of 8,192 | not measured | 1.7 to 1.8 s |
| Listing, 16 shards in parallel | 0.09 to 0.13 s | 0.6 to 1.3 s |
| Cluster status, one range | not measured | 1.9 to 2.2 s |
| Cluster status, 16 shards | 0.11 to 0.15 s | 0.96 to 1.5 s |
| Idle controller | 0.7% of a core | 1.2% of a core |

The first version kept all volumes under one prefix. Half of its listing time was etcd encoding one
page on one core while the client waited. Names are arbitrary, so a range cannot be split evenly
without reading it; the key now starts with one hexadecimal digit of the name's CRC32C.

## On real processes

The stub stores hid the cost of competing for the CPU. With 600 node processes on a busy machine, the
creation took 63 s, and etcd used about 1 ms of CPU time for each of its 120,000 requests.

| Change | Effect, on a busy machine |
|---|---|
| Concurrent reads and transactions are merged, up to 128 a request. A merged transaction that is refused is sent again in parts. | Creation in 17 s. |
| Records are parsed with simdjson. nlohmann::json took two thirds of the client's time in a listing. | Decoding is now under a tenth of the main thread's time in `status`. It was not timed by itself. |
| `status` opens its store connections before it lists the volumes, so that the handshakes overlap the listing. | Not timed by itself. |
| Its handshakes run on four threads. | `status` in 0.64 to 0.83 s instead of 1.11 to 1.36 s, three alternating runs each. |
| A survey gives a node without a lease 0.4 s after the last reply, instead of 2 s. | A paused node delays `status` by 2 s only until its lease ends. |
| `status --json` formats its volumes on several threads. | 0.87 to 0.97 s instead of 0.87 to 1.09 s, four alternating runs each, with 600 nodes and 40,000 detached volumes on 10 cores. With one node paused, `status` took 1.05 to 1.23 s there. |

A later profile of `status`, with 200 nodes and 40,000 detached volumes, put 120 ms of 900 into sorting the records by value, and 160 ms into decoding the stores' replies, where each of a replica's
17 extensions cost a binary search. A listing now sorts pointers, and the decoder finds extensions in one pass and reserves its vectors. Five alternating runs on ten cores of a busy VM, with only the command changed:

| | Seconds |
|---|---|
| Before | 0.89, 0.84, 0.80, 0.87, 0.97 |
| With both changes, which were not timed apart | 0.68, 0.68, 0.67, 0.76, 0.77 |

In that profile the listing took another 200 ms, the wait for the stores 175 ms, `ConfirmFollowers` and the assessment 150 ms, and freeing the result 40 ms.

With 600 nodes and 40,000 detached volumes on those ten cores, two clusters gave these medians of three and of six alternating runs, in seconds. The first showed no gain beside the machine's builds.

| | Before | After |
|---|--:|--:|
| No fault | 1.18, 1.07 | 1.24, 0.94 |
| A rack killed | 1.18, 0.96 | 1.10, 0.85 |
| A node paused | 1.53, 1.27 | 1.46, 1.41 |

A paused node still misses the target of 1 s. The probe for it waits at least 0.7 s, and the assessment starts only afterwards. Attached volumes were not measured again.

## Toward 2,000 nodes and 200,000 volumes

| Cost | Change | Effect |
|---|---|---|
| A fault that changes no record waited for the next survey, up to 200 s | The controller polls each store for its faulty replicas every 8 s, and surveys when that list changes | A suspect replica gets its replacement after 10 s, in the simulator at full size |
| Inspecting a volume read every node record | It follows the publisher keys to the members' nodes, and reads all only if one is down or has failed | Three records instead of all |
| Every node asked every 7 s whether etcd had lost its data | It watches, and asks when the watch ends | 0.64 requests/s a node before, and 0.52 after |
| `status` waited for a silent store after the listing | A probe waits during the listing | With 600 nodes, 1.49 s beside a paused node and 1.46 s without one |

Pushing faults through etcd would need no poll, but misses a store that hangs while its node holds a lease. A survey that a change starts still covers the whole cluster.


A returning rack's stall is TLS: 20 nodes took 2.7 CPU-seconds of handshakes within 0.4 s, on the cores that all processes of `bench/fleet` share. Giving the handshake threads a time slice
of 20 ms, so that I/O threads preempt them, gained nothing: 54, 62 and 87 ms against 37, 56 and 64 ms with 60 nodes on ten cores.

### Progress records

A busy node sends one transaction a second for all its stores, whatever their volumes. The guess, from a capacity of 2,500 transactions/s, was that etcd saturates near 2,000 nodes. It does not.
`walbd_progress_load DIR/node0/walbd.toml --nodes 2000 --duration 8` runs the real `NodeAgent` of each node, with its own TLS connection, lease and watches, against a scratch cluster.
That had one etcd member on ext4, and no volumes, on ten cores of a busy Xeon VM. The delay is from the end of one publication to the end of the next, which bounds the age of what detects an old disk.

| Variant | Nodes | Publications/s | etcd's cores | p99 delay, ms |
|---|--:|--:|--:|--:|
| **Unchanged**, four runs | 2,000 | 1,909 to 1,984 | 1.52 to 1.85 | 1,119 to 1,239 |
| Unchanged | 5,000 | 4,379 | 3.29 | 1,383 |
| Aligned to 100 ms of the wall clock, so that etcd commits them in groups; two runs | 2,000 | 1,983, 1,996 | 1.73, 1.78 | 1,145, 1,175 |
| Aligned to 1 s | 2,000 | 2,031 | 2.30 | 1,403 |
| `GOGC=400` for etcd: 1.1 GiB instead of 0.5 GiB | 2,000 | 1,973 | 0.91 | 1,074 |

Alignment gained nothing, and was dropped. etcd's time goes to each request and to its garbage collector, and only 8% to system calls.
Merging the transactions of several nodes needs a relay. Controllers have no listener for nodes, and a relay that fails would delay publication until its nodes fall back, which weakens the detection of old disks. It was not built.
Three members and separate machines were not measured.

### Record format

A binary record format would decode faster still, but could not be read with `etcdctl` or gain fields.
[scale.md](measurements/fleet.md) has the current figures.

## The keys of release 0.4, and when they are written

All keys are under `/walbd/`. Records are JSON objects with a `version` field; a newer version is
refused, and unknown fields are ignored.

| Key | Value | Written |
|---|---|---|
| `cluster` | the cluster id; its `version` is the format version | once, and at the format upgrade |
| `access-policies/USER/CHECKSUM` | empty: the user has the access policy with this checksum | once per user and policy |
| `certificates/issued/ID`, `certificates/revoked/ID`, `certificates/replaced/OLD/NEW` | empty: the certificate list | by the `cluster` commands, and by the stores after a loss |
| `gateway-reports/NAME` | the certificate that the gateway runs with, and a digest of its copy of that list | at start, and when the list grows |
| `gateway-conflicts/NAME` | for `status`: the error of a running gateway whose name another one has taken, under its lease | while both run |
| `audit/ID` | a line of the audit log | by commands |
| `elected-controller` | the leader's name, under a 5 s lease | at an election |
| `leader` | a constant that keeps controllers of earlier releases from leading | at the format upgrade |
| `controllers/NAME` | `release` and `max_format_version`, which the records of nodes and gateways have too; the address of its API | at start |
| `replacement-delays` | for `status`: lines of `NODE MINUTES` until a down node's replicas are replaced, under the leader's lease | when a figure changes |
| `catalog/nodes/NAME` | rack, and each store's id, address, capacity, format version, boot count and failure | at start, and when a store fails or switches |
| `gateways/NAME` | NBD addresses and the vhost-user directory; its waiting and read-only VMs, and its stalled volumes | at start, and when one of those lists changes |
| `catalog/live-nodes/NAME`, `live-gateways/NAME`, `live-controllers/NAME` | under a 10 s lease; empty, but a gateway's identifies its process | at start |
| `catalog/node-modes/draining/NAME`, `catalog/node-modes/maintenance/NAME` | `unforced` or empty; the remaining seconds, under a lease that long | by the `node` commands; the second also by the leader, every 5 minutes |
| `creation-lock` | Empty, under a lease of 3 s | by `volume create`, unless three nodes have room for 16 such volumes. Concurrent creations then take turns |
| `catalog/node-modes/draining/stores/ID` | `unforced` or empty | by `node drain --store` |
| `catalog/volumes/H/NAME` | id, size, generation, members, settings, signature, state, the move in progress, and the generation and the listed replicas of forced recoveries. `H` is the last hexadecimal digit of the name's CRC32C | by compare-and-swap |
| `progress/NODE` | boot count and durable journal position of each store and of each of its shards, and the node's claim to it | at start, at clean stop, and each second while a journal moves |
| `publishers/STORE_ID` | the store's holder, whose `progress` key has it | by compare-and-swap, before the store opens |
| `current-epoch`, `epochs/ID` | the catalog epoch, in hexadecimal: id, number, the last confirmation's number, and the count and a digest of the nodes; empty, for each epoch | at a forced recovery, a change of the set of nodes, and a confirmation |
| `catalog/unconfirmed`, and below it `epochs/ID` and `gateways/NAME` | empty; an epoch that a store or that gateway has seen and etcd lacks | by those processes and `catalog restore`; removed by the confirmation |
| `catalog/pending-deletions/VOLUME_ID` | `NAME VOLUME_ID GENERATION SEQ` of a pending deletion | with the tombstone; removed when two nodes have saved it |
| `voided-tombstones/VOLUME_ID` | empty or `accepted`: the volume was used after its deletion, so the stores' tombstones do not count | when such a volume is found |
| `tombstones/VOLUME_ID` | `NAME GENERATION` of a deleted volume: no replica with a later layout is deleted. A tombstone that etcd had lost also has ` LAST_SEQ`: no replica with a longer log is deleted. Releases 0.1 and 0.2 write only the name | at deletion; removed after at least 24 hours, when every registered store has answered that it has no replica of the volume, unless it is a store's latest or a deletion is pending |

A name has 1 to 128 letters, digits, `.`, `_` or `-`, and starts with a letter or a digit. Node names
and controller names must be unique. Run etcd with auto-compaction.
