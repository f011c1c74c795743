# `node remove` accepted the only nodes of a volume without a record

Status: fixed

**Found by** a model that tested the store.

**Symptom.** etcd was restored from before a volume's creation while its three nodes were down. `node remove` forgot them.

**Cause.** It took the records for proof that a silent node is empty.

**Fix.** It refuses a silent node that has not run since its drain began, if there are three such nodes or the catalog is unconfirmed. `--ignore-absent-stores`
gives them up.

`node drain` makes the same check, and fails instead of reporting such a node as empty. `node safe-to-stop` needs none: a silent store serves no quorum that its stop could end.

**Cost.** The removal of three nodes that have died needs that option, and their drain ends with an error after it has moved every recorded replica.

**Test.** `LostRecordTest.ThreeSilentNodesAreRemovedOnlyIfTheyRanDuringTheirDrain`.
