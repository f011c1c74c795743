# A resync overwrote the last good copy of a block

Status: fixed

Also reproduced by `resize_during_resync_destroys_block`. Models that tested histories and followed leads found both.

## Symptom

With three surviving disks, and no block damaged on more than one, a block read as EIO for good. A resync stored
the block as damaged while the peer with the intact copy was down. That peer then needed a resync itself, and
overwrote its copy.

## Cause

A resync kept one set of "exhausted" peers for its whole duration. A peer joined it by any `kCorruption`: a
damaged block that it repaired at once, or a block list beyond the size of a target that had missed a resize.
Damage in every other block was then accepted without asking that peer.

## Fix

`BlockCopy` decides for each block. It asks every other voter for the blocks that are damaged on the source, and
stores one as damaged only if each has just reported that same block as damaged, or has no copy of the volume.
No state outlives the batch. The resync ends at the highest commit position of any peer that supplied a block.

## Cost

In the two cases above the resync now waits for the absent peer, as it already did in the simple case
([resync-from-damaged-source.md](../resync-from-damaged-source.md)).

## Tests

`ResyncDamageTest.S9DamageOfOneBlockDoesNotExcludeThePeerForAnother` and
`ResyncDamageTest.S9BlockListBeyondTheOldSizeDoesNotExcludeAPeer`.

## Reproduction

In `resize_during_resync_destroys_block`, `volume resize` now [reserves the size
first](concurrent_resize_hangs_volume.md), and fails on the killed node. The adapted script kills that node once etcd has
recorded the size.
