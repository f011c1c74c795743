# An independent check of the promises

A model that wrote none of walbd recorded clients on real processes under faults, and checked the records.
`tests/cluster/test_snapshot_faults.py` and `test_snapshot_recovery.py` are its tests.

## How P9 is checked

Every sector that a client writes names its write. `harness/snapshot_checker.py` reduces P9 to the linearizability check of `nbd_history`:

| Claim | Check |
|---|---|
| A snapshot holds every earlier write and no later one | Its content enters the volume's history as a read that lasts as long as `snapshot create` did |
| It is a state that a power cut could leave, also across a group | That read starts no earlier than the newest write in any snapshot of the group was submitted |
| It never changes | Every scan equals the first, also the one before its deletion, and those of its imported copies |
| A clone, a rollback or an import starts as its snapshot, and sees no later write of another volume | A new history starts with that content. Any other volume's write is data that nobody wrote |
| No client sees a partial rollback | After a failed or killed rollback, a scan equals the old content or the snapshot |

The clients use NBD and vhost-user on two gateways. The stores have journals of 8 or 16 MiB in two or four shards. The faults are power cuts, stops and pauses of any
processes, partitions, connection resets, full file systems, in-place restarts of gateways, and killed commands. One variant also erases, corrupts and restores disks.

The checker can fail. `test_snapshot_checker.py` gives it doctored records. Six patches of `tests/mutations` were each built alone, and each failed its one run of 70 s:
`skip-version-before-marker`, `resync-without-import` (by a scan that timed out), `discard-makes-hole`, `zero-patch-makes-hole`, `flatten-overwrites-write` and `rollback-writes-zeros-to-clone`.

## The other promises

| Promise | Check |
|---|---|
| P1, P2, P3: writes are durable, and reads are current and never go back | Each history, with a scan after each crash of a gateway and at the end |
| P4, P6: a lagging, old or empty replica catches up first | The histories, three current replicas after each round, and `volume verify` |
| P5: no request fails | An error reply is a violation. Every request must end after the faults |
| P7: one VM at a time | `test_vm_random_operations.py` on QEMU 10, also while snapshots were created and deleted |
| P8: a gateway reaches only its volumes | Only that confined gateways serve their clones and snapshots. No refusal was tested |
| F1 to F7: behavior under overload and slow or failing nodes | Only safety and eventual progress, with journals that wrap, hot blocks, long pauses and overlapping faults. No rate, latency or memory was measured |
| Dirty bitmaps | A clean extent is equal in both snapshots. Exactness is left to `test_snapshot_exports.py` |
| `catalog rebuild`, `catalog restore` and `force-recover` keep snapshots and clones | `test_snapshot_recovery.py` |

## Runs on the final code

Commit ffa90d65, on one shared 32-core VM at a load average of 60 to 120. No run had a violation. A *variant* is a local change that is not in the repository.

| Run | Seconds of faults | Faults | Requests |
|---|--:|--:|--:|
| `test_snapshot_faults.py`: damaged disks, confined gateways, and a variant with overcommitted stores | 720 | 485 | 11.1 million |
| The same with a variant of `ShardBalancer` that moves replicas at any load, which made 719 rounds of moves | 240 | 175 | 2.6 million |
| A variant that tries to kill every `snapshot create`, and killed 99 of 235 | 100 | 69 | 1.8 million |
| `test_overlapping_faults.py --shards`, with restores of etcd | 120 | 112 | 1.6 million |
| A script: overcommitted stores that another volume fills, with discards | 120 | 42 | 3.0 million |
| That script with processes of release 0.3 and unsplit stores, once full and twice saturated, and then the format switch | 270 | 94 | 8.1 million |

The first row has 183 snapshot creations (89 of groups), 738 scans of snapshots, 117 deletions, 87 clones, 44 flattens, 44 rollbacks, 46 exports and imports, 34 replica moves,
30 drains, 106 resizes, 47 takeovers and 128 handover commands. The unchanged balancer made only 3 rounds of moves in it.
Of 60 QEMU migrations with faults, beside 430 snapshot creations, 45 completed. The others failed or were cancelled, and left the source running.

Earlier commits of the same day passed 3,239 faults and 68.9 million requests of this test, also on ext4 and with one store on `power_cut_fs`, and 260 migrations.
Two further runs failed: one by the third finding, and one because the test took a killed import for complete.

## Findings

| Finding | State |
|---|---|
| A node whose disk one volume's witness had exposed as old still served another volume's old block | [Fixed](bugs/known3_old_disk_votes.md) if the exposing volume attaches first. The reproduction and five variants then passed |
| A snapshot without a copy is not reported, and its reads wait | [Open](bugs/lost_snapshot_not_reported.md) |
| A group's creation that was killed between its confirmations could not be repeated | Fixed by 416e4995. Three such groups were then completed |
| A first import that is killed after its snapshot leaves a volume that, by reading, the mirror script cannot continue | The manual says to delete it |

## The arguments for the remaining losses

| Bug | Does the argument hold? | Tried on real processes |
|---|---|---|
| [known3](bugs/known3_old_disk_votes.md) | It did not: it ignored other volumes' witnesses. It now lists that gap | See the first finding |
| [known4](bugs/known4_damaged_last_batch.md) | Yes. A reverted sector equals an unwritten one | Misdirected sectors in the last batch of a sharded journal that had wrapped: no loss |
| [lost_page_write_before_switch](bugs/lost_page_write_before_switch.md) | Yes, for two equal holes. The other two cases are trade-offs, and are stated so | No |
| [known9](bugs/known9_unidentified_vms.md) | Yes, given that plain clients must share a volume | No |
| [known22](bugs/known22_resubmitted_write.md) | Yes | Only by the vhost-user clients of the runs above |
| [known40](bugs/known40_old_connection.md) | Yes | `@single` and a named attachment with half a write held, across in-place restarts and node crashes: no loss |
| [known6a](bugs/known6a_restore_after_recovery.md) | Not if a controller runs throughout. Its file now says so | 15 restores of etcd from during or before a rollback, a flatten or a snapshot's creation: no loss |
| [deleted_volume_returns](bugs/deleted_volume_returns.md) | For a pending deletion. Otherwise a running controller or gateway could tell | No |

## Not covered

- Snapshots on a store that has no free extent, or in a cluster that is being upgraded.
- Random restores of etcd among snapshot commands, and two commands on one snapshot at once.
- The REST API, the CSI driver, libvirt, post-copy, a second cluster, and a difference file on a raw base.
- Raw devices, several machines, and volumes above a few tens of MiB.
- A discard has no id, so a snapshot's instant is derived from its other writes alone.

## Attachments

In a separate check, a model that wrote none of walbd tried to break P7 at commits 0dae8460 and ffa90d65, with real QEMU on both front ends.
Only the findings' tests are kept.

| Tried | Count |
|---|--:|
| Pre-copy migrations, each racing with a gateway kill, pause or in-place restart, a node kill, a lost quorum or paused etcd | 707 |
| Migrations racing with `takeover` or `detach --force` | 220 |
| Migrations with a relay restart, of which 31 failed safely | 32 |
| Restores of outdated states, all refused | 347 |
| Requests of outdated guests, such as resumed sources, none served | 273 |
| Post-copy migrations of a Linux guest that writes, and compares its disk with its memory, mostly under faults (82 on vhost-user) | 93 |
| Named successors of a writing predecessor | 15 |
| Directed sequences: rollback, forced recovery, catalog and etcd restores, clones, successor chains, a 75 s outage | 1 to 4 each |

These gave no second writer, lost write, missing read or attachment that a timeout ended.

**Findings.** Two bugs let an outdated guest use its volume:

- [`snapshot-load` that omits an NBD disk](bugs/snapshot_load_omits_nbd_disk.md).
- [A state without a version](bugs/state_without_version_is_served.md), in two cases.

`--unverified` also admits a state whose version is outdated, as designed. In four background runs of the outage test, the suspended QEMU's qtest connection
was reset, probably by the shell's job control. Four foreground runs passed.

**Not covered.** libvirt, KVM, a non-root QEMU, separate hosts and network partitions, huge pages, several disks in one VM, read-only VMs,
upgrades, and random faults on QEMU 7.2 with vhost-user in pre-copy. The random test was not run against a weakened gateway.

## Other checks of release 0.4

| Check | Commit | Result |
|---|---|---|
| 30,000 new seeds, 6001000 to 6030999, plain and with shards, snapshots, clones and read errors | 0dae8460 | Two failed. 6005074 was an error of the checker, which took the blocks of an unconfirmed resize for zeros. 6022025 is [an open bug](bugs/deleted_snapshot_returns.md) |
| `test_overlapping_faults.py --soak-seconds 300` | da77f696 | Passed |
| The fuzzer of guest tokens, catalog backups and inventories, 213,000 inputs | Before 3033d55b | No finding. The other fuzzers ran only for the suite's 20 s |
| The package's executable outside the checkout: 200 volumes, 20,000 requests/s for 5 s | 27139412 | Every read was right |

[One change of the vhost-user handshake](bugs/refusal_follows_handshake.md) came after the independent checks, the seeds and the soak.
