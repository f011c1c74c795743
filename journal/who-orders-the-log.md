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
