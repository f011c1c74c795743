# A revoked NBD client's queued writes still run

Status: fixed

Found by a model that tested durability.

**Symptom.** Under a rate limit, an NBD client's queued writes run after `cluster revoke` has exited 0.
Hundreds of requests that the client sent before its revocation were committed seconds after it, including a
discard of another client's block.

**Cause.** A revocation only shuts the socket down. The rate limiter's queue does not know which connection a
request came from.

**Fix.** Each queued write knows its connection, and fails if that client's certificate is revoked when the write leaves the queue.
Other closed connections keep their writes, because `NBD_CMD_DISC` requires that. A write that has already passed to the
writer, and waits for a quorum, is not withdrawn.

**Test.** `test_rate_limited_writes_of_a_revoked_client_do_not_run` in `test_remote_clients.py`.

**Reproduction.** `cluster issue` now [refuses](issue_replaces_name_in_use.md) the set-up's second certificate for the
gateway. The adapted script revokes the first one before that.
