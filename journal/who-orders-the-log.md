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
