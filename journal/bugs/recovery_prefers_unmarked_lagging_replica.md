# A forced recovery prefers a lagging replica that also lacks the lost write

Status: fixed

Found by a model that tested the fix of [controller_bypasses_gateway_witness](controller_bypasses_gateway_witness.md). That fix introduced it.

**Symptom.** A write is lost to a disk that was rolled back without a `restore_label`, and the volume continues on another gateway. Later node0 is down and misses
a write. A client then connects to the gateway that remembers the lost write, so node1 and node2 become suspect. After that client has left and node0 has returned,
`force-recover` proposes node0. It lacks both writes, and the two replicas with the later write are discarded. The plan does print their higher positions.

**Cause.** `GetLogRank` in `src/admin/survivor_selection.cc` ranked every replica that was not marked as lacking the write above every marked one. But only a replica that
has received the gateway's attach request is marked, so the absence of the mark does not prove that a replica has the write.

**Fix.** A marked replica reports the lacking entry's position, the epoch that replaced it, and whether its log has writes since. Only a log that reaches that position
and ends before that epoch outranks it, and only if it has no such writes. Otherwise the highest log is proposed, and `--from` chooses another.

**Leads, by reading.** An unacknowledged write or a snapshot's marker also counts as a write since. Two former members are ranked without the present members' reports.

**Test.** `tests/reproductions/history/recovery_prefers_unmarked_lagging_replica.py`, which now must pass. `DivergenceTest.R9WitnessOfAnEarlierProcess…` has the opposite case.
