# The disk that a move left behind voted after a restore of etcd

Status: fixed

Found by a model that followed leads.

**Symptom.** A disk was moved by copying, and etcd was restored from before the move. The old disk started beside a lagging peer. The controller took the newer layout from that peer,
moved the member back to the old address, and reads returned old data.

**Cause.** The old disk was in its own file, so nothing made it unverified, although the layout showed that its store had run elsewhere.

**Fix.** A replica becomes unverified when a layout moves it to an address at which it is not. The controller changes a voter's address only after that voter has the current layout,
so a former holder cannot skip the layout that exposes it.

Marking a replica at every change of its address was rejected. After a renumbering of the nodes, two intact replicas would need an operator.

**Cost.** A voter that lacks the current layout gets its new address one survey later. The present holder's disk is still refused, and the old disk catches up from the peers.

**Test.** `DiskCopyTest.R17FormerHolderDoesNotFormAQuorumAfterARestoreOfEtcd`.
