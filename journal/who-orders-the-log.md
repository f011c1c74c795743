# Who orders the log

**Problem.** Three replicas must apply a volume's writes in one order, and the loss or pause of any
node must cost clients at most 50 ms.

| Option | Round trips per write | When a storage node fails | Cost |
|---|--:|---|---|
| A primary replica orders, with fixed membership (Ceph, Vitastor) | 2 | Detection, then peering. 2 to 29 s measured for those systems on this hardware | One copy leaves the VM's host |
| A Raft group per volume | 2 | An election timeout for the third of the volumes that it led | Heartbeats for 40,000 groups |
| The client's gateway orders (Neon's safekeepers, Aurora, Crucible) | 1 | Nothing: the other two are a quorum | Three copies leave the VM's host |

Only the third option was built. The first two cannot meet the stall target without failure
detectors that fire within tens of milliseconds, and scheduling noise alone exceeds that. A volume
has one client anyway, so the gateway is a leader whose failure needs no separate handling: the VM's
host has lost its disk path in either design. A gateway on a storage node gives the primary-backup
topology from the same code.

## Choices inside it

- **Every attach probes first.** A promise fences the current owner, so a session that is going to be
  refused must not collect any. The probe costs one round trip and no disk write.
- **An epoch is promised to a session id.** A writer that reconnects repeats its request and rejoins
  under the same epoch, with no stall for the other two members. Two sessions that pick the same
  number cannot both get a quorum.
- **A log keeps its epoch history only from the stable seq on.** A member that shares no listed epoch
  with the writer drops its uncommitted tail. A later epoch has then committed without it, so two
  other members hold everything that it drops.
- **A replica journals the epoch that it matched.** Without that, a member that crashed during a
  replay would match again, drop entries that it had acknowledged, and look like a restored disk to
  the writer.
- **Lagging members pull from peers, not from the writer.** The writer holds 16 MiB per volume at
  most. One path serves a brief absence, a new epoch's uncommitted tail and a new learner.
- **Layouts reach the writer through the replicas.** A replica that journals a newer layout rejects
  its writer with it. Gateways need no watch on etcd, and an attached volume keeps working without it.
- **Sub-block writes take no lock.** Per-block locks were the first plan. A patch only needs the
  content after all earlier appends, and any append that arrives during its read supplies newer
  content, so the order of appends is enough. It also removes the lock that a re-attach could deadlock on.

## Where the gateway runs

Both topologies, alternately, three times each, on [separate machines](measurements/scale-out.md) with three
storage nodes. The client is fio with 4 KiB random writes. It reaches the gateway on its own host over a
Unix socket, and the one on a storage node over NBD with TLS.

| | On the client's host | On a storage node |
|---|--:|--:|
| Depth 1, mean | 3.5, 4.0, 3.3 ms | 6.7, 7.1, 5.9 ms |
| Depth 1, p99 | 5.3, 5.7, 4.6 ms | 9.6, 12.0, 8.3 ms |
| One volume at depth 16, as QEMU's NBD client has, writes/s | 4,760, 4,990, 5,430 | 2,600, 2,560, 1,990 |
| Eight volumes at depth 32, writes/s | 17,900, 15,300, 26,800 | 12,000, 12,100, 12,500 |
| Copies that leave the client's host | 3 | 1 |

The second round trip doubles the latency and halves a VM's rate. The guess was that the remote gateway
would win at saturation, because the client sends a third of the bytes. It lost there too: its node
receives one copy and sends two on top of its own store's work. That row is not a fair comparison of
cores, since the node has two and the client's host four. The remote gateway also brings back the single
node whose failure stalls a volume, and it is the only topology in which a
[close can be delayed](nbd-reconnect.md#clients-on-another-host).

The gateway belongs on the client's host. The other placement is a matter of configuration, for a host
that cannot run walbd or whose uplink cannot carry three copies.

## The detailed rules, as of commit 784d5b95

### Replication

**Attach.** The writer probes the members, then asks them to promise a higher epoch. A replica
journals the promise and obeys no lower epoch afterwards. With a quorum of promises the writer adopts
the highest log, and each member truncates its own at the first conflict. The writer appends an
epoch-start entry; when that commits, so has everything before it, and I/O begins.

**Write.** An entry is up to 256 KiB of whole blocks (64 KiB beside small requests), or a range to zero. It goes to every member and
is acknowledged on the second durable reply. On a volume with over 250 writes/s that commit within 2 ms, [the third copy](third-copy.md)
waits up to 4 ms to share a packet with later writes or a read. It leaves at once when the quorum is late. The commit mark rides on the next message, or leaves
after 50 ms, or 10 ms while writes are outstanding. A sub-block write is merged into the block's newest content in the gateway.

**Read.** One member that has reached the commit seq returns the data. The read completes when a
quorum has confirmed the epoch after it arrived, so a fenced writer cannot read old data. A read that
takes longer than four times the recent mean (4 to 25 ms) is also sent to another member. If every member has been answering slowly, it
is sent again only after twice their recent service time.

**Claims.** A session claims the replicas, which refuse other sessions while its connection is alive; a
silent connection closes after 5 to 6 s. Each epoch-start entry names the last client session. A writer
that loses its epoch attaches again. If another session came in between, it closes its client
connections. Otherwise it resends, in order, the unacknowledged writes that the adopted log lacks.

**Settings.** The replicas push each new layout to the writer, so no gateway watches etcd. The writer
applies new settings within its epoch. It attaches again only if the members or the size change, a
handover starts or ends, or a grant is removed (details).

**A slow member.** No write waits for a particular member. If one lags by more than 10 ms plus half the commit latency, the writer
[paces](slow-replica.md) the volume to 80% of its *unpaced rate* until the lag is gone, provided that the member acknowledges at
two thirds of that rate or more. A slower or silent member is left behind within two cycles, and then costs nothing. If a nearly equal member
gains too little, the other volumes of its shard are paced too.

The unpaced rate is what the quorum committed in the recent probes, at most the rate that its stores report their flushers to sustain. A probe is the
first 100 ms of each 800 ms cycle of the wall clock, so that all writers probe together. Gateways whose clocks differ by more than
about 50 ms keep a slightly slower member current less reliably. Pacing delays a write by at most four commit latencies, and not at all on a volume
that has less than half a write in flight on average. The writer keeps at most 16 MiB of committed entries for a member.

**Bulk data.** A store reports whether it has served a request below 64 KiB in the last 10 s. While one of a volume's members has, the writer splits
larger requests into pieces of 64 KiB and keeps [a window](bulk-fairness.md) of them in flight, one for reads and one for writes.
The window holds their latency at 1.25 times that of a single piece, plus 0.25 ms, which bounds the queues of sockets, links, journals and devices together.
A window below one piece is a gap after each piece.
All writers measure that single piece at the same time, for 20 ms or more of each cycle. Such a store's flusher keeps 1 MiB in flight instead of 4 MiB,
and the discards that return freed extents run a fifth of the time.

### Lost and old disks

A replica that may have forgotten something is **suspect** and never votes again. That happens when
its store is behind the progress last published in etcd, when it lacks an entry that it acknowledged
to a writer, or when a journal header is lost. Later writers learn of those acknowledgements from witnesses. A writer's report extends to the store's other
replicas only if the store has restarted since its last promise to that writer, which a confined gateway
must prove with the store's signed receipt. An empty disk has a new store id, so nobody
mistakes it for the old one. A copy has the same id, so a node must hold
the id before it opens a store. A disk that has changed its node or file is unverified.

A replica follows a writer only if an epoch in both logs proves that they agree up to its commit seq. Replicas remember
their last 64 epochs for that. One that has missed more resyncs by comparing every block. One whose committed entries
conflict has diverged, and is kept. A writer that finds its own commits missing
from the highest log holds its requests until a forced recovery.

The controller replaces a suspect or lost replica, or moves an intact one, in
steps, each a compare-and-swap in etcd: add a learner, wait until it has caught up, move to a joint
layout, move to the new set, delete the old replica. Replicas journal the newest layout and hand it
to the writer, which attaches again under it. The controller takes a step only after the previous one
has committed. For a volume with no client it runs a maintenance writer, which yields to any client.
