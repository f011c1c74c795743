# A store that is cut off from etcd keeps serving a revoked gateway

Status: fixed

Found by the models that built and checked walbd, and recorded in its manual or journal.

**Symptom.** `cluster revoke` exits 1 and names a store that answers it but cannot reach etcd. That store admits the certificate until it
reconnects. With two such stores, a revoked gateway still reads and writes its volumes.

**Cause.** Revocations traveled only through etcd.

**Fix.** The command sends the certificate list to each store that answers with another digest.

**Cost.** A new message, from format version 3. A store that the command cannot reach either still [learns late](revoked_gateway_keeps_watch.md).
`gateway remove` does not wait for the stores, and sends them nothing.

**Test.** `test_revocation_reaches_a_store_that_is_cut_off_from_etcd`.
