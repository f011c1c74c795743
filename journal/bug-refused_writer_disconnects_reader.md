# A plain writer that a handover refuses disconnects the plain readers

Status: fixed

Found by a model that tested the store.

**Symptom.** A plain read-only client is connected, and a handover is open. A VM had the volume last, or the cluster has
[format version 2](bug-old_store_drops_record_fields.md). A plain writer connects to the same gateway, and both clients are disconnected
without an error message. No write is acknowledged. A gateway of release 0.2 keeps the reader connected.

**Cause.** The two clients share a session. `Export::AllowWrites` makes it attach again as a writer, `Decider::AdmitPlainClient` refuses that, and the
whole session ends.

**Fix.** Before an attached read-only session admits its first writable client, `Writer::CheckWritesAllowed` applies the same rules to the
session's own ownership record. A client that they refuse waits for 2 s like any refused attach, and then gets the error. The session
stays read-only. The attach as a writer still decides, so the check admits nobody. A writer that connects before the reader's attach has
completed, or that passes the check just as the handover starts, can still end the session.

**Cost.** None.

**Test.** `tests/cluster/test_reader_beside_refused_writer.py`.
