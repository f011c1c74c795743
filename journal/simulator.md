# A seeded simulator for the whole cluster

## Problem

The dangerous bugs need three or four faults in a particular order, within milliseconds of each
other. A test on real processes tries a few hundred fault sequences an hour and cannot repeat one.

## Decisions

**Simulate below the engine, not the engine.** `EventLoop`, `Stream`, `Device` and `KeyValueStore`
are replaced. Everything above them is production code. A process is an `EventLoop` whose iterations
take random time, so batching happens as it does under load.

**Check linearizability by constraints, not by search.** A search over orders is exponential in the
queue depth on a hot block, and the workload goes to depth 64. Because written values are unique, a
read is wrong exactly when another write must lie between the value's write and the read, which is one
pass over the block's live writes. Zeros are not unique, so a read of zeros is accepted if any write of
zeros explains it, and teaches the checker nothing when several do. That makes it slightly lenient, and
a unit test feeds it 20,000 requests of a correct register to show that it is never too strict.

**Check durability at the acknowledgement.** A client history shows a missing sync only if the power
fails in the window and the block is read before it is overwritten. The simulated disk reports each
block that becomes durable, and the checker requires two nodes at the moment of the reply. Both "one
replica" and "no journal sync" then fail almost every seed at its first write.

**Treat unexplained repair as a failure.** Replication hides store bugs: a store that loses data in a
power cut is marked suspect and rebuilt, and no client notices. A store that reports damage when none
was injected fails the seed. The first version of this rule was too strict: an interrupted resync
leaves blocks that do not match their checksums until they are copied again.

**Run seeds in child processes, 32 at a time.** A failed assertion then costs one seed. With one
process per seed, a third of the processor time went to the kernel, mostly for faulting in a new heap.

## Uniform random faults were not enough

The deliberate bugs measured the fault generator. Three were nearly invisible, because each needs a
conjunction that independent faults rarely produce. Each got a combined fault.

| Deliberate bug | Independent faults | Combined fault | With it |
|---|---|---|---|
| Read without epoch confirmation | 1 of 500 seeds | a forced session writes behind a partition, then the old one reads | 37 of 300 |
| Empty disk votes | 4 of 500 | one node misses writes, power fails, another disk is lost | 8 of 300 |
| Journal freed before the checkpoint sync | 0 of 500 | syncs stall until the journal is full, then power fails | 1 of 300 |

The fenced reader was rare because its queue was full of writes that could not commit, so it never
issued a read. The early free is still rare: admission stops at seven eighths of the journal, so only a
flush round of more than an eighth is overwritten. Its patch was also changed between the two columns,
to free at the end of the round instead of just before the sync. A directed scenario catches it with
every seed.

## Bugs that it found

| Bug | Frequency | Fix |
|---|---|---|
| Two forced sessions displaced each other forever when an attach took longer than a retry. | 7 in 1,500 | A displaced session stops forcing. |
| A writer died after sending its last commit mark to only one side of a resync, with the third replica down. The next writer needed the resync, and the resync needed the mark. | 1 in 6,000 | Members report their commit seq, and a new writer passes it on. |
| The same, with the informed source dying after the last copy. | 1 in 9,000 | The target commits the source's position itself if its log has that entry. |
| Both mirrors of one checkpoint were damaged. Recovery stopped there and replayed the journal, which lacks a resync's copies. The replica served old data as current. | 5 in 25,000 | Batch headers record the durable end of the checkpoint log. |
| With one damaged disk, two resyncs in a row copied the damage over both good copies. | 2 in 25,000 | See [resync-from-damaged-source.md](resync-from-damaged-source.md). |
| An empty replica and a learner inherited damage, and the voter with the last good copy was replaced. | 1 in 100,000 | The same entry. |
| A layout change sent two new sessions back to probing, each with one claim, and neither released it. | 1 in 100,000 | A new session that may hold claims backs off when a probe meets another. |

The first three were found with an in-memory stand-in for the store. Profiling the simulator also showed
that g++ 12 compiles `std::ranges::copy` from a span to a pointer into a loop over single bytes, which
was 14% of its time and was on the engine's data path too. Two scenarios found that a resync copied
blocks that had been released long before, and that a store more than half full could not replace its own
suspect replica.

## A checkpoint log that rejoined its stale tail

Seed 717796 of commit 14dd0e2 left one replica with a block that had been discarded. Damage to both copies of a
checkpoint looked like the end of the log, and a damaged journal header ended recovery before the batches that
would have shown otherwise. The store marked itself suspect, but its flusher first wrote a new checkpoint of the
same size in place of the lost one. After a power cut, recovery ran through that into the 17 stale blocks behind it,
and so skipped both the lost updates and the suspect mark. Journal batches are chained by checksum, and checkpoints
only by position.

| Option | Result |
|---|---|
| Chain the checkpoints too | Changes the format |
| Search the rest of the log at every start | Reads up to 4 GiB. A shorter search misses what follows a large checkpoint. |
| Before a checkpoint is written, erase a stale one that would follow it | Chosen: two reads of 4 KiB per checkpoint |

After a lost header, the flusher now also waits until the suspect mark is durable.

## A session that starved the maintenance writer

In seed 2,196,789 the survivor of a forced recovery alone had a record that named a gateway without a grant. A confined
gateway adopted that record for a release, the two new replicas ignored it (`MayWriteRecord`), and every retry adopted it
again. They would have accepted it from the controller, whose writer yields to any claim. No data was lost.

| Option | Verdict |
|---|---|
| Relax the replicas' check | A confined gateway could record a VM of any gateway. |
| A release commits no epoch if the record names another VM | Unsafe: that record may be an uncommitted takeover's. It would also leave a source that carries such a destination forward. |
| The writer drops or fences entries of gateways without a grant | A trusted gateway has no grant. |
| The session releases its claims for longer than a survey, if its start times out and a member would ignore its record | Chosen. It needs a running controller. |

With that change alone on 21ccd5c, the seed yields once and passes.

## A grant that ended under a running VM

In seed 2,628,037, `handover end` saw a connected source and no destination, and recorded the end of the destination's
grant. The nodes lost power before a quorum had that layout, and etcd was restored. The source's claims were gone, a VM at the
destination attached under the older layout, and the removal arrived a second later.

The first guess was that the command should call `CommitOwnershipRecord`. It does now, but that is not the cause: the
record was final when it was read. The cause is that nothing kept it so until the removal took effect, and the restore only
widened that window. The completed case had the same race, which the checker had been told to allow.

| Option | Verdict |
|---|---|
| Check again after the removal, and grant again | The VM has been refused by then. |
| Replicas admit any gateway that their record names | `detach --force` and a takeover could no longer lock a modified gateway out before they fence it. |
| The layout that ends the handover keeps it as `unsettled_handover`, and no VM can come to depend on the grants in question | Chosen (`controller/grant_settlement.h`). |

That state also outlasts the command. So a handover that completes after its end now ends the source's grant, and an
interrupted `end` is finished by the controller. The checker's allowance is gone.

`volume detach` without `--force` had the same window, and no random run used it. It now records `unsettled_detach`, under
which the covered grants admit no new client, and the same settlement ends those that are not in use. The simulated operator
runs it while a VM starts, and the checker does not count it as a revocation. Seeds 2,750,001 to 2,762,000 pass. With the
immediate removal put back, three scenarios fail and the first 2,000 of those seeds do not, so the scenarios guard this race.

| Option | Verdict |
|---|---|
| Express the detach as an `unsettled_handover` | That names one gateway, waits for a destination, and keeps the grant of an unused volume. |
| Hold the volume with a session of the command during the removal | A crash releases it while the removal is in etcd, and another gateway's VM may have the volume. |
| A list of the grants that are ending | 33 names of 128 bytes, twice, exceed a layout's 8 KiB. |
| One gateway's name, or all | Chosen. A second detach can replace an unsettled one, whose command then fails with its grant intact. |

## Recorded runs

At commit d2a56ff, seeds 1,300,001 to 1,400,000 all passed. That is 4.3 million simulated seconds, and
took 4 minutes on 80 cores.

VMs, confined gateways, copied disks, forced recoveries and full restores of etcd were added later. The first 10,000 or so
seeds of each passed, and larger runs kept finding bugs where two of them met:

| Commit | Seeds | Failed |
|---|---|--:|
| cf09709 | 1,400,001 to 1,464,000 | 7 |
| c568871 | 1,500,001 to 1,612,000 | 7 |
| 79ce01b | 1,700,001 to 1,940,000 | 8 |
| 21ccd5c | 2,000,001 to 2,512,000 | 4 |
| b3cf430 | 2,600,001 to 2,700,000 | 1 |
| 1279bca | 2,710,001 to 2,720,000 | 1 |

The run at 21ccd5c had 127,000 seeds with VMs and 51,000 with copied disks, and took 4 minutes on 512 cores. One of its failures was
the deletion of a running VM's volume whose other two stores had failed, one an attachment that returned after a forced detach,
and one the simulated operator's mistake. Those three were fixed at once, and seed 2,196,789 as described above.

The failure at 1279bca, seed 2,719,621, was the simulated operator's. A restore of etcd and three lost or old disks removed every copy
of a handover's end. The operator ended such a handover only if it had completed by the end of the forced recovery, and a VM of the
next round completed it. The operator now checks that same handover after each round.

Of seeds 1 to 1,000, these caught each deliberate bug:

| Patch | Seeds that catch it, at d2a56ff |
|---|---|
| `acknowledge-after-one-replica` | 998 |
| `missing-journal-sync` | 1,000 |
| `flush-older-version-over-newer` | 963 |
| `skip-replay-entry` | 541 |
| `read-without-epoch-confirmation` | 149 |
| `fenced-vm-returns` | 10 (at 7d5cfa4) |
| `empty-disk-votes` | 21 |
| `copied-disk-votes` | 8 (at 774311f) |
| `free-journal-before-checkpoint-sync` | 7 |

## A confirmation from replicas that lacked the change

A change of the writer's timing made fixed seed 2824 break P8. A command inspected a volume at generation 2, a move took the replicas to
generation 4, and etcd was restored to the record that the command had read. Its compare-and-swap then succeeded. The replicas acknowledged
its generation 3 as superseded, and the record, which was all that `ConfirmLayout` checked, had the change. The command reported that a grant
had ended while every replica still had it. `ConfirmLayout` now also reads the layout of each replica that confirms.

## The faults and checks of release 0.4

### What a seed does

It chooses a configuration, and then runs one or two rounds. A round has 3 to 16 steps of load and
faults, followed by the convergence check.

| Choice | Range |
|---|---|
| Cluster | 3 to 5 nodes, 2 gateways, 1 or 2 controllers, 1 to 4 volumes of 8 to 2,047 blocks |
| Format | 15% of the seeds start at version 3, and switch to 4 at a random time |
| Gateways | confined in two fifths of the seeds, trusted in a third, and otherwise with certificates of release 0.1 |
| Store | 4 or 8 MiB journal, 1 to 128 flushers, slow or fast resync, frequent or rare scrub |
| Disk and network | latency, bandwidth, long delays, socket buffer size, segmentation |
| Workload | queue depth 1 to 64, hot blocks, unaligned and multi-block requests, zeroes, reads, allocation queries |
| Sessions | direct writers and NBD connections; competing, forced, closed and reconnected |
| VMs | in a third of the seeds: writable, read-only and named ones start, also by mistake, reconnect, exit and die with their host; migrations with resumed sources, saves, restores of any earlier state, and lost gateway state; takeovers, and detaches with and without force |
| Administration | volumes are verified, grown, deleted and created, and their rate limits and grants change |

| Fault | Variants |
|---|---|
| Stop | power cut or crash of any hosts, or of all; clean stop of a node; a second crash during recovery |
| Pause | any node, gateway or controller |
| Network | isolation, two-way and one-way partitions, repeated connection resets; a forced session on the other side of a partition |
| Slow disk | all operations, or only reads, writes, syncs or discards |
| Disk error | a failed sync that drops data, a failed write, a full file system |
| Disk damage | an empty disk, an old copy, flipped bits and unreadable blocks in guest data or metadata |
| Copied disks | in a tenth of the seeds: copies of one or all nodes under new or the same names, clean stops, crashes, holders that are cut off, and adoptions. Those seeds have pauses, partitions, failed disk operations and outages of etcd, a lost catalog while only the holders run, and no other fault. |
| Combined | a power cut while a full journal waits for a sync; a power cut that also loses one of the two disks with the last writes |
| etcd | outage with compaction; delayed and lost requests and replies; a restore of all keys and leases, which lowers the revision, often to just before a change of a layout |
| Lost catalog | after 15% of the seeds: a restore of any age or an empty etcd, then `catalog rebuild`. The catalog must become confirmed, and no volume whose tombstone a store has may return unreported |
| Lost quorum | at the end of some rounds: nodes of one volume stay down or return with empty or old disks, often during a resync; `force-recover` follows, with interruptions, a restore of etcd or the loss of its survivor |
| Membership | drains that are undone at a random time, and rebalancing across nodes and racks; a stop during a maintenance; replacements after lost disks, failed stores and short `node_down_timeout` values |

Each seed disables some kinds of fault and draws a frequency for the others. A third of the faults
are injected just after an infrequent event, such as the start of a resync, and often hit the host
where it occurred.

Faults stay within the promises. Except in a lost quorum, only one node at a time has
a lost or damaged disk, until the cluster has converged. A disk is never rolled back by less than what it has published in
etcd, which is a known issue. Sectors of its newest journal batch are erased whether or not that batch is
published, and a run fails if a store reports such damage after a mere power cut. Half of the seeds use 512-byte physical sectors.

### What is checked

Every byte that a client writes identifies its write and its position. The checker sees requests,
replies and the blocks that become durable on each disk. It knows nothing of logs or epochs.

| Promise | Check |
|---|---|
| P1 | When a write is acknowledged, each of its whole blocks has become durable on two nodes. Later reads must return it. No store reports damage or a rollback that was not injected. |
| P2, P3 | Each block's reads are linearizable, never torn, and hold only bytes written there. A hole counts as a read of zeros. A write of a fenced session never takes effect later. |
| P4 | After each round, the three replicas are byte-identical and agree with the history. `volume verify` never finds a difference. |
| P5 | No request fails. |
| P6 | All of the above under faults. In some rounds, every volume must also serve with one node down. Two machines never serve one store id, unless an adoption has fenced one. |
| P7 | Once a write that a guest does not know is acknowledged, no process with that guest's state attaches, reads or writes again, and none ever reads such a write. A running VM is displaced or refused for good only after a command or a write of another process of its guest, gets its volume back when the faults end, and its volume cannot be deleted. A saved state that has missed no write is not called outdated. A named attachment never writes after its successor or its deletion. A forced recovery undoes only the attaches and displacements after its survivor's newest write. |
| P8 | Nothing that a confined gateway sends after a confirmed end of its grant succeeds, until a command may have granted the volume again. A standby's block status, which sends nothing, is exempt. |
| `force-recover` | The checker reads the disks itself. The survivor is the complete copy with the highest log, and its content is one point of the history. Reads continue from exactly that content, and the volume serves without the nodes that are down. The command refuses only if no running node has a complete copy. |
| Convergence | Within 180 simulated seconds for each: all requests complete, health is `ok`, journals drain, and no unlisted replica remains. A kept replica is discarded first, but only if a forced recovery has not listed it or etcd was restored. |

A failed `WALBD_CHECK`, a sanitizer report and a misaligned disk operation also fail the seed.

Not covered: io_uring, real file systems, threads, TLS (only its identities are), revocation, the etcd client, nodes with several stores, and
NBD structured replies. The process tests cover those.

### Deliberate bugs

`tests/sim/check_mutations.sh` applies each patch in `tests/mutations/` to a temporary copy of the
source, and expects one of seeds 1 to 1,000 to report a broken promise. It also lists the scenarios
that fail.

| Patch | A scenario that catches it |
|---|---|
| `acknowledge-after-one-replica` | R1 |
| `missing-journal-sync` | R1 |
| `flush-older-version-over-newer` | R2 |
| `skip-replay-entry` | R12 |
| `read-without-epoch-confirmation` | R10 |
| `fenced-vm-returns`, `save-keeps-version`, `write-keeps-other-holders`, `join-ignores-other-guests`, `lost-state-counts-as-new`, `standby-reads-after-removal`, `version-is-saved-after-commit` | P7 |
| `empty-disk-votes` | R9 |
| `copied-disk-votes` | R17 |
| `free-journal-before-checkpoint-sync` | S3 |

The patches in `tests/mutations/snapshots/` need the mode for snapshots. Seeds 1 to 100 catch two of the four, so the script may
report the others as not caught. The [journal](snapshots.md#checks) names the tests that catch each, and [another](clones.md#checks) does so for the bugs of clones.

```sh
WALBD_SIM_MODE=--snapshots tests/sim/check_mutations.sh tests/mutations/snapshots/*.patch
WALBD_SIM_MODE=--clones tests/sim/check_mutations.sh tests/mutations/clones/*.patch
```

The [journal](simulator.md#recorded-runs) has the number of seeds that catch each.
