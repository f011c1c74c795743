# A diverged replica rejoined as current

Status: fixed

A model that tested histories found it. A model that read the seeder suspected the variant under "Seeding".

## Symptom

After an unnoticed rollback of A, replicas A and C continued without 100 writes that B had committed. B returned a
few epochs later, became current with its own blocks, and reads alternated between two values. Health was `ok`.

## Cause

A log forgets an epoch once a later one is stable. If the writer's first listed epoch began after the replica's
commit seq, the committed prefix was assumed to match. A refusal was not remembered either, so a replica that had
refused one writer accepted a later one.

## Fix

- A replica saves the last 64 epochs of its writer's log in its metadata, and returns them with each promise. The
  writer passes them on, so `MatchLogs` can prove a match or a conflict.
- Without a proof, the replica restarts its log and compares every block by hash, as a learner does.
- A conflict with a log that has committed a later epoch is final. The replica is marked suspect and diverged. It
  shows as `diverged`, and only a drain, a format or a forced recovery gives it up. A conflict with a log that has not
  committed is only refused, because the next writer may adopt this replica's log.

### Seeding

A learner that is built in a suspect replica's blocks keeps that replica's committed log. If that log had diverged, the
learner refused the writer for good and the volume stayed on two copies. It is now dropped and deleted, and never seeds
another.

## Cost

- Up to 2 KiB more in a replica's metadata, in a promise and in a `FollowRequest`.
- A replica that has missed over 64 epochs reads all its blocks. So does one that has missed an epoch of a writer of release
  0.2 or earlier, or of format version 1, which pass no earlier epochs on.
- A volume with a diverged replica has two copies until an operator chooses.

## What is not reported

A conflict is reported only if the replica returns as a member within 64 epochs. Later it is overwritten like any lagging
replica, and once the controller has replaced it, it is deleted. Both leave three equal replicas. The loss itself is
[the rollback's](known3_old_disk_votes.md).

## Tests

`DivergenceTest`, `LogProofTest`, `LogMatchingTest` and `SeedingTest.LearnerThatWasSeededFromADivergedLogIsReplaced`.

## Reproduction

The script put the old image back as another file, which now forms no quorum without B. The adapted script copies it into the
original file, where the rollback still goes unnoticed.
