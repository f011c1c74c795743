# An intact replica is marked suspect while it restarts its log

Status: open

Found by a model that tested the stores, the replicas and the writer under faults.

**Symptom.** A node crashes under load, and a running writer starts over 64 epochs without it. The node returns on a disk whose
first flush takes over 0.5 s, and its replica is marked suspect. If another node is down, the volume stays unavailable with two
intact replicas.

**Cause.** Without a proof of a match, `Replica::MatchLog` truncates the log to its commit seq, and restarts it only after a
flush. The writer's next request arrives in between, and `Replica::IsRolledBack` takes the truncated entries for lost ones.

**Fix.** None has been tried yet.

**Test.** `tests/reproductions/history/unproven_replica_marked_suspect.py`, which is expected to fail. The result depends on
timing, so a pass does not fail the suite.
