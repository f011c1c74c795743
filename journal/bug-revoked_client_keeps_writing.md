# A revoked NBD client's queued writes still run

Status: open

Found by a model that tested durability.

**Symptom.** Under a rate limit, an NBD client's queued writes run after `cluster revoke` has exited 0.
Hundreds of requests that the client sent before its revocation were committed seconds after it, including a
discard of another client's block.

**Cause.** A revocation only shuts the socket down. The rate limiter's queue does not know which connection a
request came from.

**Fix.** No fix has been tried yet. One option: fail the queued requests of a closed connection.

**Test.** `tests/reproductions/durability/revoked_client_keeps_writing.py`, which is expected to fail.
