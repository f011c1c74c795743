# An attach after a power cut waits twice its bound

Status: open

Found by a model that tested release 0.1 or read its code.

**Symptom.** After a power cut with one replica missing, an attach can wait 20 s and not 10. One attach took
20.8 s.

**Cause.** The reproduction now takes 17.2 s, which matches two consecutive waits: 7 s in which the replicas are
[reserved for the last session](bug-plain_session_lost_at_node_restart.md), then 10 s for the third replica's promise. Release 0.1
had no reservation, so its 20.8 s are unexplained.

**Fix.** No fix has been tried yet. The waits could overlap, if the second started again whenever a replica restarts. It
protects acknowledged writes after a rollback, so it must not become shorter.

**Test.** `tests/reproductions/history/attach_waits_twice_its_bound.py`, which is expected to fail. The result
depends on timing, so a pass does not fail the suite.
