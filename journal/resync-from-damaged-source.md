# A resync whose source has damaged blocks

## Problem

A resync copied a damaged block as damaged, so that it could finish and repair the block later from the
third replica. The simulator lost data with that rule and only one damaged disk (2 in 25,000 seeds):

1. B's disk is damaged. A, which has good copies, is down. C resyncs from B and inherits the damage.
2. B and C commit enough writes that A needs a resync too.
3. The copy set is a superset of what changed, so A's good blocks are replaced with damaged ones.

## Options

None was benchmarked; they differ in what they risk.

| Option | Result |
|---|---|
| Keep the target's block if its CRC32C is the one that the source expects | Rejected. Guest blocks that embed a CRC32C collide, so this can serve stale data. |
| Intersect the change lists of all peers | Rejected. It helps only while C is up, and C's list may be unknown. |
| Never accept damage | Rejected. A block that is damaged on both peers would keep the replica resyncing forever, and a forced recovery from a damaged survivor could not finish. |
| Accept damage only after every other voter is found damaged or gone | Chosen. |

The first version let a replica that had never held data accept damage at once, since it has nothing to
overwrite. That was a wrong guess, and 1 in 100,000 seeds showed it: such a replica and a learner both
inherited the damage, and the controller then replaced the unreachable voter with the last good copy. An
empty replica now waits too, except for a peer that is suspect or is itself empty and resyncing.

## Cost

With one node down, a second marked for resync, and a damaged block in the copy set on the third, the
volume now waits for the first node. Before, it served everything except that block. If the node never
returns, `volume force-recover` is needed. Likewise, a replacement does not finish while a block is
damaged on both remaining voters and the third is unreachable, until a client overwrites that block.
Time is the price that P6 allows, and data is not.

From format version 3 on, a voter usually [defers such a block](bugs/known31_resync_waits.md), so that only reads of it and a replacement wait.

## The rules in release 0.4

A block that fails its checksum is read from another member and rewritten from a peer. The
scrub finds damage in blocks that nobody reads. A resync whose source has a damaged block
reads that block from the other replica. If no peer supplies the block, the target sends its own copy to those that have it damaged.
The first row that applies decides:

| Condition | The target |
|---|---|
| The copy matches a peer's salted hash, or a peer deferred the block no later than the target's base | Keeps its copy |
| Every voter has the block damaged, or has no copy. The own copy is intact, and no peer's checksum differs from it | Keeps it as doubtful, or waits for format version 4. A learner waits while a voter has such a copy |
| Every voter has the block damaged, or has no copy | Stores it as damaged, or as deferred if it already is or a peer has a read error. It waits instead while its own copy is unreadable. A learner also waits while a voter's copy is unreadable, or if one voter has deferred the block and another has no copy |
| A peer's checksum differs from the copy's | **Defers** it: stores it as damaged, with a mark that it is unchanged since the present commit position |
| Otherwise | Waits for the missing voter |

That voter must keep its intact copy. So a learner never defers, and no voter does in a joint layout or beside a learner that has data.
Writers pass the position of a deferral to every member, which commits its log up to there before it truncates any entry.
None of these waits has a timeout. A write or discard of the block ends them.

A replica journals the regions in which it knows of damaged or deferred blocks. After a restart it reads those regions, and repairs what is
still damaged. Until it has read them it reports at least one damaged block, so neither `status` nor `node safe-to-stop` counts it as intact.
A replica of format version 3 has no such record, and searches its checksums for deferred blocks if its volume has ever had one.

A replica from before format version 4 [compares its holes](bugs/lost_page_write_before_switch.md) with its peers' once, and serves a
block only after that.
