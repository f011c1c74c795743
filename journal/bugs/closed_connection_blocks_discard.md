# A closed connection's write blocks a discard

Status: open

Found by a model that tested clients' histories under faults.

**Trigger.** Plain use of a full overcommitted store. No fault.

**Symptom.** An NBD client writes until a write waits for space, and exits. Within 10 s another client connects, reads an unrelated block,
and discards 10 other extents. Expected: the read and the discard complete, as they do while the first connection is open. Observed: neither
has completed after 75 s. The discard that would free the space waits for the write that needs it. `status` says to check the gateway's
paths to the stores.

**Cause.** `Export::StartConnections` (`src/gateway/export.cc`) starts no connection while a closed one has any outstanding request.
`AddHandle` stops the drain timer, and `Update` restarts it only without clients, so the waiting client itself keeps the dead write alive.
The write has no seq yet, and could be dropped.

**Related.** A closed connection's *read* blocks new connections too. With `--damage`, a block is damaged on two replicas and the third node
is down. After a reconnect no request completes, not even the overwrite that would end the wait.

**Attempts.** None. An untried fix: withdraw a closed connection's unnumbered writes and its reads. Let the drain timeout run while clients
wait, and delay only the new connection's overlapping writes.

**Test.** `tests/reproductions/history/closed_connection_blocks_discard.py` is expected to fail.
