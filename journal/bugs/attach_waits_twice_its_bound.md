# An attach after a power cut waits twice its bound

Status: fixed

Found by a model that tested release 0.1 or read its code.

**Symptom.** After a power cut with one replica missing, an attach can wait 20 s and not 10. One attach took
20.8 s.

**Cause.** The reproduction now takes 17.2 s, which matches two consecutive waits: 7 s in which the replicas are
[reserved for the last session](plain_session_lost_at_node_restart.md), then 10 s for the third replica's promise. Release 0.1
had no reservation, so its 20.8 s are unexplained.

**Fix.** The waits overlap. The 10 s count from the last time at which a voter began or ceased to answer the session, so they start again when a
replica restarts, and the time without a quorum does not count.

**Cost.** After a plain client's session, the third replica has the documented 10 s to reveal a [rollback](known3_old_disk_votes.md), not 17 s.

**Test.** `SessionTest.WaitForTheThirdReplicaOverlapsTheReservation`.
