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
