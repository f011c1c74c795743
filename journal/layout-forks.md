# A restore of etcd can give a layout two successors

## Problem

etcd orders the layouts of a volume. A restore from a backup undoes its last writes, but a replica or a gateway
may already hold one of them. The controller then derives another layout with the same generation. From the
joint layout that replaces C with D, one successor was {A, B, D} and the other, a revert, was {A, B, C}. A with D
and B with C are disjoint quorums, so acknowledged writes could be lost. This was found by reading.

## What was tried

| Attempt | Result |
|---|---|
| Change a layout only when a quorum has answered, and let a replica refuse its own generation with other members | Narrows the fault to a race: a gateway installs the lost layout on A just after A has answered |
| Revert through the reverse joint layout, but drop a lost joining member directly (d20f02d) | Worse. After the swap the roles did not show the original set. C lost its disk and was dropped, with no joint layout committed, which lost a write that only A and C had. It needed no restore, and 200,000 seeds passed |
| Record the original set, and return to it directly if the new one has lost its quorum | Not built. The new set may have committed writes before it was lost, and the revert would serve older data without a warning |
| Increment the generation before each revert, to fence the lost layout | Not built. A backup can hold that generation too |
| The three rules below | Chosen |

## Rules

1. **A joint layout is left only forward, and only once it has committed.** The way back is the reverse joint
   layout. The successors of a layout are then joint layouts and at most one plain set, so their quorums intersect.
   The roles need not show the original set.
2. **A layout gets a successor only once a quorum has it on disk.** A replica takes one layout per generation, so at
   most one layout of a generation has successors. Without this rule a lost branch could grow past the live one, by
   steps that need no commit, and be adopted as newer.
3. **A conflict is resolved by the next generation, with members that are safe whichever layout won.** This is the
   one step that cannot wait for rule 2, because neither layout may ever reach a quorum.

Rule 1 costs availability in one case. If the new member and one other are both lost during a joint layout, the
volume needs `force-recover`, like any volume with two lost disks. The direct revert had recovered it unaided.

Three commands skip rule 2: `force-recover`, which gives up writes by design, the cancellation of a deletion
that has raced with an attach, and `catalog rebuild` with an absent store.

A change of settings alone is a successor too, under the same rules
([settings-and-membership.md](settings-and-membership.md)).

## Confirmed changes of settings

The rules above keep writes. They did not keep an operator's change, which mattered once settings held grants and handovers.
Random runs with full restores found each of these, together in about 1 seed of 12,000:

| Sequence | Fix |
|---|---|
| A restore undid the start of a handover. `handover end` found nothing to change and succeeded. A gateway then delivered the start. | A command writes a new generation even if it changes nothing. By rule 2, at most one generation can be undelivered. |
| A restore undid the end of a handover or a grant while the command was sending it. The replicas had another layout of that generation, and confirmed. | A replica refuses a conflicting layout. It cannot judge an older one, so the command also reads the record again. |
| The controller resolved a conflict with the grants that all layouts had, and so took the grant of a VM that had attached under the accepted one. | The grants and the handover come from the layout that a quorum has accepted. |

The first fix alone looked complete, and cleared only three of the five seeds that it was written for.

## How it was checked

Random runs are the wrong tool here. With a fault that restores a record just after a change, 5 of 10,000 seeds reach
a conflict at all. They did find a leak: a learner whose layout was undone was never deleted.

`MembershipModel` instead searches every order of events, with the production planner. It finds the direct revert in
0.1 s and the fault of d20f02d in 1.5 s. It also refuted three versions of rule 3, each of which had an informal proof:

| Version | Counterexample |
|---|---|
| The joint layout wins | Two joint layouts that replace different voters (two restores) |
| The same, but wait if two joint layouts differ | The members that did not answer had committed a third layout (two restores) |
| The same, but wait if two members are undecided | A record of three members, so that the fourth was never asked (three restores) |

The final rules hold for six layouts with two restores and a lost disk (44 million states), and with four restores
(76 million). The model has four replicas, so it covers one replacement and not a second. Its writes are atomic, and it omits sizes
and the three commands above. Reading the code showed two faults there. `catalog rebuild` counted a conflicting replica toward
its quorum, which lost a write. And a replica that alone had grown for an undone resize never finished a resync.

## When etcd fails, in release 0.4

| Event | Effect |
|---|---|
| A member is down, has no leader or is shutting down | Reads and lease requests move to the next member. A transaction does so if no member has processed it. After a lost reply, a change of a volume is repeated as a compare-and-swap. |
| The controller's watch breaks, or its history is compacted | The controller reads the catalog again, all at one revision. |
| `database space exceeded` | Attaching and `status` still work. Nothing can be changed, and no node or controller can start. Run `etcdctl defrag` on each member, then `etcdctl alarm disarm`. |
| The data is lost, or restored from a snapshot | Running nodes and gateways write their records and progress again. The catalog may be unconfirmed. `catalog restore` or `catalog rebuild` restores the volumes. |

A restored record may be older than its replicas' layout, until the controller rewrites it.
So a layout changes only once a quorum has it on disk, and no replica that answers has a newer or a
conflicting one. For a joint layout that is a quorum of both the old and the new voters.
`volume resize`, `set`, `handover` and `takeover` wait up to 10 s for this, and otherwise change nothing.

A change that had reached no quorum at the restore takes effect if a replica or a gateway still delivers
it. If the volume was changed meanwhile, two layouts have one generation, and a replica refuses writers
that have the other. The controller then writes the next generation, with the record's settings and the
larger size. Grants and a handover come from the layout that a quorum has; without one, only the grants
that all layouts have remain. No acknowledged write is lost. A session that alone knows an undone `resize` closes its
connections once a quorum has a smaller layout of that generation or a later one, and its clients reconnect at the real size.
