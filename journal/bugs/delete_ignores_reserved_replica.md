# An unforced `delete` removed a volume in use just after its nodes restarted

Status: fixed

Found by a model that tested the operator's commands.

**Symptom.** Right after the three nodes had started, `volume delete` removed the volume of a connected plain client, and
`volume set --read-only` succeeded.

**Cause.** The client had not yet claimed the replicas again. Their [reservation](plain_session_lost_at_node_restart.md)
held off only other clients, and their status showed no owner.

**Fix.** A replica reports its reservation. Unless a quorum is free of one, `delete`, `set --read-only` and `detach` wait for
the client or the reservation's end, and `cluster reissue` refuses.

**Cost.** These commands take up to 7 s longer just after a quorum has restarted. A node of release 0.2 has no reservation.

**Test.** `tests/cluster/test_commands_after_node_restart.py`.
