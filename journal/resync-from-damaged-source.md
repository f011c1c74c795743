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

A replica that has never held data accepts damage at once, because it has nothing to lose.

## Cost

With one node down, a second marked for resync, and a damaged block in the copy set on the third, the
volume now waits for the first node. Before, it served everything except that block. If the node never
returns, `volume force-recover` is needed. Time is the price that P6 allows, and data is not.
