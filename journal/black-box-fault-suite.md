# The black-box fault suite

## Problem

The simulator replaces the sockets, the devices and the processes, so it cannot find a bug in them,
and it shares its idea of a power cut with the engine. The promises also need a check on real
processes that knows walbd only through NBD.

## Checking a history

| Option | Result |
|---|---|
| fio with `--verify` | Kept for healthy clusters. It has no verdict for overlapping requests, or for a write whose connection was lost. Those are the interesting ones. |
| Search for a linearization of each block | Exponential in the concurrent requests of a block, and the hot blocks have many. It is used only in a unit test, as the reference. |
| Unique values and the zone test of Gibbons and Korach | Chosen. O(n log n), and equal to the search on 20,000 random histories of six requests. |

Zeros are not unique, so a read of zeros only needs some write of zeros that can explain it. A write
without a reply was first going to be allowed to take effect at any later time. Then one abandoned
write of zeros would excuse every later loss of that block, and R11 could not be checked. The client
therefore closes all its connections before it opens new ones, and an abandoned write must precede
every write sent after that.

Load hides loss, because a lost block is soon overwritten. So the client reads the whole volume after
the server drops a connection, and writes half of the volume slowly and sequentially.

Redundancy hides bugs too: a store that loses data in a crash is repaired from its peers, and the
history stays correct. Tests that damage no disk therefore fail on any checksum error or replaced
replica.

## A power cut beneath the executable

The expectation was that FUSE shows a `RWF_DSYNC` write as a write and an `fsync`. Every journal
write would then sync the block region as well, and hide a missing sync there. With `direct_io` the
kernel passes `O_DSYNC` in the write's flags instead, so the file system can make that range alone
durable. The file system kills the node itself, because a node that first sees EIO is testing a failed
disk, not a power cut.

## What the deliberate bugs showed

The first version caught six of the seven.

**Freeing the journal before the checkpoint is durable** survived about 50 power cuts of all three
nodes. Stalling the checkpoint writes until the journal was full did not catch it either. A flush
round frees 1/32 of the journal and data appends stop at 7/8, so the wrongly freed space is not
reached by data. Control records may use the last eighth. With the checkpoint stalled, the test now
attaches another volume until that blocks too, and then cuts the power. The faulty build comes back
with a damaged journal header on all three stores.

**Acknowledging after one replica** was caught by the partition test, but not by the test written for
it, which pauses two nodes and expects no acknowledgement. Reads still waited for a quorum and filled
the client's queue, so no write was sent. Such tests now send whole-block writes only.

## What it found in the engine

With one peer unreachable, a replica under load restarted its resync 24 times in 180 s. It took a
resync offer from the reachable peer, waited up to 8 s for the other, and then started from an offer
whose entries were already freed. The test met that order in one of its first two runs, and now forces
it with a second pause.

## Adjustments to the soak test

`test_overlapping_faults.py` was adjusted five times after it failed. Four of the adjustments made it
less strict than it had to be, and one of those hid a fault of the engine.

| Commit | Adjustment | What it excused | Correction |
|---|---|---|---|
| 7654a31 | Every handover is ended after the run, because a restored etcd backup reopened one. | A fault. `resize` and `set` raised the generation of the restored record, which gave it the replicas' generation with other content. | These commands wait for a quorum and for the adoption of a newer layout. Only the run that restores etcd still ends handovers, since one may have reached a single replica. |
| e4336bc | The file system kills a node before it cuts the power, because SIGSTOP is asynchronous. | A process that had crashed just before. Its stale PID was also signalled. | Processes are checked first, and only a live PID is passed. |
| b3120bd | The load is limited after 20 s of recovery, because a store on FUSE is slower than its peers. | Any replica that does not catch up under load. | It is limited only if every replica that is not current is on FUSE. |
| b3120bd | A node may exit on an injected write or sync failure. | The exit of a serving node. | Only a process that has not become ready may exit. |
| 2a73d1a | A file system is not filled while its store is formatted. | Nothing covered that case any more. | `test_disk_damage.py` has a test for it. |
| 921fe87 | The kernel's cached size of an erased FUSE file is refreshed. | Nothing: the fault was the test's. | None. |

## Overlapping faults on release 0.1

`check_deployment.py` records NBD and vhost-user clients during faults,
while it grows, limits and hands over their volumes and drains nodes. It then requires that every
waiting request ends, checks the record, and compares the three replicas. The clusters have TLS,
three etcd members, two controllers and two gateways, and the volumes start at 24 MiB.

```
/usr/bin/python3 -m pytest tests/cluster/test_overlapping_faults.py -s --soak-seconds 300
```

| Release 0.1 | Requests | Faults | Violations |
|---|--:|--:|--:|
| One machine, 8 runs of 300 s | 26.9 million | 1,925 | 0 |
| Eight machines, one run of 311 s | 4.1 million | 24 | 0 |

Both rows include power cuts, pauses, one-way and two-way partitions, and slow and lost disks.
One machine adds old disks, bit flips, failed syncs, full file systems and restored etcd backups.
Eight machines add packet loss, and the loss of a machine with a node and the first etcd member.
Every run ended with three identical replicas of each volume.
