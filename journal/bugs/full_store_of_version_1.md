# Full stores of release 0.1 block a deletion, and reads after a grant

Status: fixed

Found by a model that tested the operator's tools.

**Symptom.** Two stores of a volume are on full file systems at the switch from 0.1, and
[stay at version 1](full_file_system_at_switch.md). `volume delete` then exits 1 after 10 s and frees nothing, unless it has
`--ignore-unreachable`. `volume attach` exits 1 too, and from then on no new client can read that volume until there is space.

**Cause.** `HandleAfterRaise` in `store_server.cc` holds a request of a later version until the store has version 2, which needs space for its
property records. At format version 3 a deletion starts with such a request, `PrepareDeletionRequest`. A grant is recorded in etcd before the
stores accept it, and makes every `AttachRequest` one.

**Fix.** Such a store answers status requests of any version at once, since they store nothing. If every quorum of a volume includes one, a
deletion works in one phase, as before the switch, and a change of settings is refused before it is recorded.

**Failed attempt.** The first fix decided from one survey. But a store reports a `space_shortage` only after a write has failed, and its
node polls etcd for the cluster's version. A command between the switch and that poll saw no shortage, and failed as before.
`DetectBlockedFormatSwitch` now starts the switch on those stores, and waits up to 10 s until they have switched or report the shortage.

**Cost.** In that state, a client that attaches during a deletion can leave the volume [with fewer replicas](canceled_delete_loses_quorum.md).

**Test.** `tests/cluster/test_full_store_at_switch.py`, and `BlockedFormatSwitchTest` for the interval before the poll.

**With a node down.** With one such store and another member down, the deletion still failed, and a grant still blocked reads.
`DetectBlockedFormatSwitch` counted the unreachable member toward a quorum of stores that have switched. It now counts only members that can vote.
Test: `tests/cluster/test_full_store_at_switch_with_node_down.py`.
