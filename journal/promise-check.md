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

## Attachments

A model that wrote none of walbd tried to break P7 at commits 0dae8460 and ffa90d65, with real QEMU on both front ends.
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
