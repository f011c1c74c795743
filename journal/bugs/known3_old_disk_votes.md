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

## Witnesses of a rollback in place

A disk that is rolled back *in place* has the same holder record, so only a memory outside it can expose it. An earlier version of this file
dismissed the gateway's disk, because it "would have to be synced before each acknowledgement". That is true of a witness that must
catch every rollback. One that only gives a lower bound needs no sync, and can never accuse an intact disk.

| Witness | Mechanism | Cost |
|---|---|---|
| The other members | Once a second, and at a session's end, a `MarkRequest` carries each member's last committed position. A replica saves it in its metadata, and returns it to the next writer's probe. | One metadata record a second for each replica that is being written |
| The gateway | `WitnessFile`, a mapped file. The writer stores the positions before it completes the writes. | One CRC32C and one copy of 256 bytes for each commit. Not measured. |
| The hypervisor | The holder record has a hash of the generation id. | None |
| The operator | The holder record has the store's `restore_label`. | None |

The first two only raise `AttachRequest::committed`, which a replica already compared with its log for the current writer. The other two make the disk
unverified. A witness from before a forced recovery is dropped, since that command accepts an older state. The test for it is a step of 1,000
generations. `HasRecoveryGenerationJump` would miss a second recovery within 11 days.

The first version kept the highest position that it heard of. The simulator then lost a detection: a writer that knew of a lost entry of epoch 1
took a peer's position of epoch 2 instead, which the rolled-back replica had. A position now yields to one of a later epoch only after its replica has checked it.

It also made a copy suspect that `node adopt` had fenced, which is a correct lagging voter, and `test_adoption_without_record.py` hung. A witness therefore
names a member by its replica id and its address. Its position [binds the volume's log](controller_bypasses_gateway_witness.md) at any address.

A witness belongs to one volume, and names no run of the store, so its report makes only that replica suspect. A model that checked the proof below found
that the disk's other replicas then still voted, and served an old block 29 s after the node had logged the report. Such a report now marks every other replica without a writer
*unverified*, on all shards. Marking them suspect was rejected: a false report, which a confined gateway can make, would rebuild the whole disk.

Rejected:

- Positions in the marks of every append. That adds about 90 bytes to each, and a replica cannot save them that often.
- A command that marks a restored disk. Opening the store raises its boot count, which is evidence too, and a flag of the server must be removed again.
  A label is idempotent.
- A mark that "C lags", which A and B journal before further acknowledgements. After a power cut in which C lagged, A and C would need an operator.

The mapped file is allocated at the start. On a file system that copies on write and is full, or that turns read-only, a store into it raises
SIGBUS and ends the gateway. The next start runs without the file if it cannot allocate or open it.

## What remains

Let A and B acknowledge a write W that C lacks, and let A be rolled back in place to an image from time t, before W. W is lost if B is away and all of this holds:

1. etcd has no progress of A from after t.
2. C has saved no position of A from after t.
3. The gateway that attaches has no position of A from after t, in a session or in its file.
4. A's generation id is as at t, or unreadable, or A's node was restored with its memory and has not started again. Nobody declares the restore.

**No rule can refuse that history without refusing a correct one.** Take a second history that equals the first up to t. At t, A loses power. B and C go on to commit
whatever C received after t in the first history. Then B loses power, before W is sent, and never returns. etcd and the gateway stop where they stopped hearing from A.

- A's disk holds the image in both, and by 4 so does all that A can read of its machine.
- By 1 and 2, whatever etcd and C hold about A is from before t. What else they have received since t is no evidence: entries that C has are adopted
  from C, and W is not among them.
- By 3, the attaching gateway knows nothing of W.

So every process that takes part in the attach has the same inputs in both histories, or inputs that a second history without W can produce. In the second,
two intact replicas must serve with no operator. They therefore serve in the first too. Only a record that is durable before W's acknowledgement, and
that every later attach must read, breaks the symmetry, and that is a further replica in every quorum.

A model that wrote none of this checked the proof against the code. It corrected the second history, in which B had failed at t: C could then have no entry that
was committed after t.

The proof does not cover evidence that exists and is not used. These gaps are closed:

| Evidence | How it is used |
|---|---|
| The last writes before a pause | A witness that no later message accompanies is sent alone, 1.1 s after the previous one |
| A session of under a second | A session sends a witness at its end |
| A commit mark beyond the end of C's log, which C keeps only in memory | A member that returns gets the witness, even from an idle writer |
| The file of another gateway, or a gateway's witness of another volume | A running gateway [presents it without a client](controller_truncates_witnessed_write.md), if some member lacked its last commit |

These remain. C may have entries that are newer than its last witness, by up to 1.1 s. A mark with positions would tell whether A acknowledged them. And an attach waits for no gateway, so one that is down, or that presents
its file after the 10 s that a writer waits for B, is too late. A witness that the members keep for another volume helps only if that volume attaches first.

B is [kept and reported](diverged_replica_rejoins.md) when it returns.

Such a loss has a second effect if B returns when [nothing shows](diverged_copy_overwritten.md) any longer that its log has diverged. If a block of the lost write is then
damaged on A and C, B's resync [keeps its own copy](unproven_resync_destroys_last_copy.md), and reads return the lost write. Discarding that copy
would destroy the last intact one whenever the log has not diverged. This was only derived by reading, and has no test.

## Tests

`DiskCopyTest.R17CopyOfARestoredCleanStopDoesNotFormAQuorum`, `R17ImageInAnotherFileDoesNotFormAQuorumAfterAnOutageOfEtcd`,
`R17CopiesThatAreAdoptedByForceDoNotFormAQuorum`, `MovedDiskTest`, `CommitWitnessTest` (whose two tests of another volume fail without the marks), `WitnessFileTest`, and `test_rollback.py`, whose
`test_r9_rollback_in_place_without_a_witness_does_not_lose_a_write` is expected to fail.
