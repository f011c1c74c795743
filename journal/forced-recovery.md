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

## The rules in release 0.4

`volume force-recover` keeps one replica, the *survivor*, and copies two new ones from it. It refuses a
volume that recovers by itself. A resync on a full store does not, and neither does a volume with one replica missing and damaged blocks on both others.
It asks every store, and uses the newest layout that any replica has.

1. The survivor is the member with the highest log among those that answer and have a complete copy.
   It may be suspect, but never in the middle of a resync. Among equal logs, it has the fewest deferred blocks, then the fewest damaged ones.
   If a second member could serve, the command reads every allocated block of both, before and after the confirmation.
   If the other has or could get the same log, and the survivor lacks a block that it has, the command refuses until the read errors end or the operator stops one of the two nodes.
2. A former member is chosen instead if there is none, or if it has a higher log and the members have committed
   nothing under a later layout, as after a recovery that failed. Former members stay on their disks until the volume is healthy.
3. The command states the survivor's damaged blocks, and the log of each discarded copy that answers. A complete replica that it does not list is kept.
4. Half-copied replicas are deleted, which makes room for the new ones. If that is not enough and the survivor is current and
   undamaged, suspect replicas are deleted too, and the command says so.
5. The generation rises to the Unix time in milliseconds, and by at least 1,000, so that it exceeds every layout of the discarded
   replicas. Run the command on a machine whose clock is right. Before format version 3, it rises by 1,000.

Nothing can fence two replicas that do not answer, and a client that reaches them could keep writing. So even if their nodes are
stopped or their stores have failed, the command needs `--client-stopped`: your statement that the volume's client is
stopped or that its host is powered off. So does a volume without a quorum while any two nodes do not answer, because etcd may have been restored
from before its replicas moved there. A member whose address no node has registered counts as one that does not answer.
The command refuses while the catalog is unconfirmed.

`--from` names the survivor, by its replica id or its node. If that is a kept or a diverged replica, the volume may have a
quorum, but no client, and the command needs `--client-stopped`.

Stop the volume's VM first. The recovery ends every attachment and draws a new version, so no running or
saved guest gets the volume back, unless etcd is restored from before the recovery. Create its named attachments again.
