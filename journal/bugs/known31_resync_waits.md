# One damaged block stops a volume while a node is down

Status: partly fixed

Found by a model that tested the clients' histories under faults.

**Symptom.** With one node down and one resyncing, one damaged block on the third stops the volume.
Overwriting the block hangs too. Every request of the volume waits, including a write of the damaged block.

**Cause.** The resync [waits for the unreachable replica](../resync-from-damaged-source.md), which may have the
last good copy. A write needs the resyncing replica's acknowledgement.

**Fix.** A voter defers the block and ends its resync, if the source's stored checksum proves that its own copy is outdated. The block
then counts as damaged, and a read of it waits for the third replica. An earlier plan was rejected because that replica could lose its copy
once the others commit without it. Three rules now prevent that:

- A learner never defers, and no voter does beside a learner that has data or in a joint layout. So the third replica is not replaced.
- A deferred block has a special checksum, and the replica saves its commit position. Together they prove that the block has not changed since,
  so the third replica's own resync keeps its copy. The source's [salted hash](full_resync_destroys_last_copy.md) proves the same.
- Writers pass that position to every member. Otherwise a replica that has missed 64 epochs would cut the write from its log, if it
  had not learned of the commit.

**Cost.** It needs format version 3, a reserved checksum value, and extensions of the metadata, `AttachReply`, `FollowRequest` and
`HashBlocksReply`. The resync still waits if nothing proves the own copy outdated: the source has lost the checksum too, its CRC32C is
equal, or the own copy is damaged.

**Test.** `ResyncDamageTest.S9DeferredBlockCanBeOverwritten`, and the other tests of that suite with `Deferred` in their names.

**Still open.** The whole volume still waits if nothing proves the resyncing copy outdated. No fix has been tried for that.
The copy may then be the last intact one. If it is damaged too, deferring the block may be safe, but needs its own proof that the third replica keeps its copy.
`tests/reproductions/history/known31_resync_waits.py` damages that copy, and is expected to fail.
