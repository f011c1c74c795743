# A change of settings starts no epoch

## Problem

A layout was both the configuration of a quorum and a volume's settings. Changing a rate limit fenced the
writer, which attached again and resent its writes, and a detached volume needed a maintenance writer.
Grants and handovers make such changes frequent.

## Options

| Option | Result |
|---|---|
| A second signed record with its own version | Not built. It needs its own delivery, adoption after a restore, conflict rules and rebuild. |
| Settings as log entries | Not built. A detached volume would need a writer, and a gateway would author them. |
| One layout, with the generation of its last change of membership | Chosen. Order, signature, delivery and the [fork rules](layout-forks.md) stay as they are. |

The new field is 0 when the membership changed in this generation, so such a layout has the bytes of version 1.

A handover and the removal of a grant still make an attached writer attach again, because replicas decide
on access at that point. They keep the membership generation, so no epoch has to commit under them.

## Why it is safe

1. **A writer continues only under the same quorums.** A replica keeps its writer only if the new layout has
   the same membership generation, members and size. A commit under the older layout is then one that the newer
   layout would have allowed, and the next change of membership fences both.
2. **An older commit proves the membership.** The planner asks for an epoch of at least the membership
   generation. Each layout since was accepted by a quorum before it got a successor, and a replica takes one
   layout per generation. So no epoch of those generations belongs to another branch.
3. **Forks stay one generation deep.** A change of settings waits for that acceptance too.
4. **Settings take effect when the command returns.** A quorum has then sent the layout ahead of its later
   acknowledgements, on the same connections. A member that reconnects rejects the older layout.

## How it was checked

`MembershipModel` now makes changes of settings, keeps each replica's committed generation as a number, and
lets a writer commit on any replica that would keep it. It finds no lost write in four layouts with a restore and
a lost disk (3.6 million states), or in five layouts with a restore (17.6 million). A search of five layouts and
two restores was stopped after 15 minutes, without a violation and without an end.

Each of the first three arguments was also removed from the model in turn:

| Removed | Counterexample, found within 15 s |
|---|---|
| Comparing members, not only membership generations | A restore gives generation 3 two memberships. A writer of one continues on a replica that has new settings of the other. |
| The commit, for a layout that only changes settings | A joint layout is left although it never committed. |
| The acceptance before a change of settings | Two such changes outgrow the branch that a restore starts, and replace it. |

## The rules in release 0.4

Every change of a volume increments its layout's generation. The *membership generation* is the last
one that changed its members or size.

| Change | Attached volume | Detached volume |
|---|---|---|
| Members or size | The writer attaches again, in a new epoch | A maintenance writer commits an epoch |
| A handover, or the removal of a grant | The writer attaches again | The replicas journal it |
| Rate limits, read-only, a new grant | The writer keeps its epoch | The replicas journal it |

Once the command has returned, the writer acknowledges no write before it has the new settings. One that
attaches with older settings gets the newer ones first.
