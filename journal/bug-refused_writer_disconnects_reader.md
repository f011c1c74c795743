# A plain writer that a handover refuses disconnects the plain readers

Status: open

Found by a model that tested the store.

**Symptom.** A plain read-only client is connected, and a handover is open. A VM had the volume last, or the cluster has
[format version 2](bug-old_store_drops_record_fields.md). A plain writer connects to the same gateway, and both clients are disconnected
without an error message. No write is acknowledged. A gateway of release 0.2 keeps the reader connected.

**Cause.** The two clients share a session. `Export::AllowWrites` makes it attach again as a writer, `Decider::AdmitPlainClient` refuses that, and the
whole session ends.

**Fix.** No fix has been tried yet. The session could stay read-only and refuse only the new client.

**Test.** `tests/cluster/test_reader_beside_refused_writer.py`, whose trigger is expected to fail.
