# Which replica a forced recovery keeps

## Problem

Reading the code showed that `force-recover` could choose a replica that was both suspect and half resynced, because
one enum reported both facts. On a running cluster of release 0.1, the command chose that replica over a
complete one. All three new members then resynced from nobody, and a second run found "no complete copy".
No random run had ever called the command, and the simulator's restores of etcd were ordinary commits.

## Decisions

| Question | Options | Choice |
|---|---|---|
| How to exclude a half copy | A sixth state; a separate flag | The flag. The replica also refuses the role, since it can begin a resync after the plan. |
| A suspect replica on a store of release 0.1 | Guess from its counters; rank it last; refuse | Refuse until that node is upgraded. A restart clears the counters, and ranking it last can silently lose more than necessary. |
| Former members | Rank them with the members; use them only if no member is complete | The second. Logs from two sides of an earlier recovery have diverged. |
| An interrupted recovery | Always choose again; only activate if it has a quorum | The second. Clients may have written since, and a restore of etcd can bring the state back. |
| Space for the new replicas | Reuse blocks, as a learner does; delete half copies | Delete. Reuse keeps the committed log, which is no longer a prefix of the survivor's. |
| Generations | Add 1; add 1,000 | 1,000. A discarded replica or a gateway may hold layouts that etcd has lost. |

## The checker

The client history cannot tell what a survivor lacks, so the checker opens a copy of each disk. It requires
the survivor's content to be one point of the history, and restarts the history from that content. Gateways are
paused meanwhile, and then resume with their open sessions, although the manual says to stop them. That
disobedience found the worst bug below. Against the old command, 24 of 600 seeds failed: 2 chose a half copy,
21 ignored a former member, and 1 was the checker's own fault.

The first checker was too strict in three ways, each found within 2,600 seeds:

- It took an unacknowledged write as proof of the survivor's age. The write was a fenced session's.
- It ordered a pending write after the survivor's content. Part of it had taken effect and been overwritten.
- It kept a session fenced although its successor was lost with the disks.

## Bugs

| Bug | Found by | Fix |
|---|---|---|
| The survivor had missed epochs, so a new session reused one. The old writer of that epoch waited forever, or resumed after the new session had written. | 1 of 8,000 seeds | The survivor raises its promise to a million times the generation. |
| A maintenance writer's epoch start took the seq of the one lost write. The old session saw a log of the right length and continued. | Reading, then a scenario | The writer checks where later epochs start. A VM's session also ends if another writer came first, because that history is trimmed. |
| That rule used the ownership record, so a plain session still missed the loss after several maintenance epochs. It then acknowledged a request of which one entry was gone. | 1 of 240,000 seeds | The jump of the epoch number shows the recovery to every session. |
| The new replicas ended their resync at the survivor's commit seq, which was 0, and formed a quorum with an empty log. | 1 of 64,000 seeds | The survivor commits its whole log. |
| A resync from a damaged source waits for the third replica, and the command refused that volume as having a quorum. | Reading | Such a source does not count. |
| After a restore of etcd, the command planned from the outdated members. | Reading | It uses the newest layout of any replica. |
| A snapshot held a node's new lease with its earlier record, so a working store stayed failed. | 1 of 8,000 seeds | A process that replaced another record keeps checking its own. |
| A repair kept a record that a restore had undone, unless its next step was a compare-and-swap. | Reading | It takes the cached record after each reload. |

A restore that ends between two lease renewals, within 3.3 s, still goes unnoticed by an idle node, whose
published progress then stays old until its next write. Noticing it would take a read at each renewal.
