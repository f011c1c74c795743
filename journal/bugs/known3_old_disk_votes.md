# An old or copied disk voted

Status: partly fixed

Also reproduced by `known5_copied_disk`, `known5a_clone_with_same_address` and `known20_forced_adoption`. The limits were in the
manual; models that tested histories and followed leads showed them on real processes.

## Symptom

A write was on A and B. A copy of A from before the write started, and formed a quorum with the lagging C while B was away. Reads
returned old data, although two disks were intact. The copy was an image put back after an outage of etcd, a clean stop that a restored
etcd recorded, a clone with the holder's name and address, or a disk adopted by force.

## Cause

A disk that was not behind its published progress counted in full, 10 s after a crash and at once after a clean stop.

## Fix

A disk records its node, address, adoption count and file. If one has changed at a start, other than by a fenced adoption, every
replica is durably marked *unverified* before the new record is written. `VolumeLayout::HasVerifiedQuorum` counts such a promise only
if every voter has answered. The writer starts a new epoch for each run of such a replica, which may have forgotten promises too. The
mark ends when the replica has that epoch's first entry. Nothing is copied, which was the objection to marking the replicas suspect.

The first version required a promise from every voter. The simulator then found a volume that stayed unavailable with one moved disk and
one suspect replica. A replica that answers that it is suspect or missing now counts as an answer: if the moved disk is old too, two disks
are lost.

## Cost

A moved disk forms no quorum with one peer until the other has answered. If that one is gone, `force-recover` is needed.

## What remains

Take a disk that is rolled back *in place*, to an image that is not behind etcd, while the writer is gone and B is away. Compare a power
cut at the moment of the image, after which B does not return. A, C and etcd hold the same bytes in both histories, and the second must
serve with no operator. No rule on those bytes can refuse only the first. The same holds for the clone of a whole machine, and for a
former holder's disk under a restored etcd. B is [kept and reported](diverged_replica_rejoins.md) when it returns.

Another witness, such as the gateway's disk, would have to be synced before each acknowledgement, and read before each attach. It is then a fourth
replica that every quorum needs.

Not built: a node could record on its disk that it has failed to publish for some seconds. That would expose an image taken later in an
outage, but not one taken before it or at its start, as in the reproduction. It would also stop two intact replicas from serving after a
power cut that takes etcd's hosts down first.

Such a loss has a second effect if B returns after more than 64 epochs, when nothing shows that its log has diverged. If a block of the lost write is then
damaged on A and C, B's resync [keeps its own copy](unproven_resync_destroys_last_copy.md), and reads return the lost write. Discarding that copy
would destroy the last intact one whenever the log has not diverged. This was only derived by reading, and has no test.

## Tests

`DiskCopyTest.R17CopyOfARestoredCleanStopDoesNotFormAQuorum`, `R17ImageInAnotherFileDoesNotFormAQuorumAfterAnOutageOfEtcd`,
`R17CopiesThatAreAdoptedByForceDoNotFormAQuorum`, `MovedDiskTest`, and `test_rollback.py`, whose
`test_r9_rollback_in_place_does_not_lose_a_write` is expected to fail.
