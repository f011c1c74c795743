# A gateway wrote to discarded replicas whose nodes restarted after `force-recover`

Status: fixed

Found by a model that tested the operator's tools.

**Symptom.** Two stopped nodes restarted within 8 s of a `force-recover` that had not asked for `--client-stopped`. A connected
client wrote to their replicas, and those acknowledged writes were lost.

**Cause.** The command assumed that a gateway without a quorum reads the record before it attaches again. It reads it with a
backoff, and not at all once a quorum answers.

**Fix.** `--client-stopped` is required whenever the members that cannot be fenced form a quorum.

**Cost.** The flag is also needed when the lost nodes refuse connections.

**Test.** `test_stopped_nodes_need_the_statement`.
