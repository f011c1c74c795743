# A plain writer that a handover refuses disconnects the plain readers

Status: fixed

**Resolution.** An open handover no longer refuses a plain writer, because a saved guest carries its volume's version
([design](../guest-versions.md)). Tested by `test_open_handover_admits_plain_readers_and_writers_at_its_source` in
`tests/cluster/test_plain_client_handover.py`. The rest of this file describes the earlier design and its tests.

Found by a model that tested the store.

**Symptom.** A plain read-only client is connected, and a handover is open. A VM had the volume last, or the cluster has
[format version 2](old_store_drops_record_fields.md). A plain writer connects to the same gateway, and both clients are disconnected
without an error message. No write is acknowledged. A gateway of release 0.2 keeps the reader connected.

**Cause.** The two clients share a session. `Export::AllowWrites` makes it attach again as a writer, `Decider::AdmitPlainClient` refuses that, and the
whole session ends.

**Fix.** Before an attached read-only session admits its first writable client, `Writer::CheckWritesAllowed` applies the same rules to the
session's own ownership record. A client that they refuse waits for 2 s like any refused attach, and then gets the error. The session
stays read-only. The attach as a writer still decides, so the check admits nobody.

**Still open.** The check needs an attached session. A writer that connects before one exists makes the session writable at once (`Export::AddHandle`), and it stays
so while any client waits. So a reader is refused with the writer's error if the writer connects during the reader's attach, or the reader during the writer's 2 s of
retries. Release 0.2 admits that reader. From reading the code, a writer that passes the check just as the handover starts still ends the session too.
No fix has been tried for these cases. The export could attach as a reader again after a refusal.

**Cost.** None.

**Test.** `tests/cluster/test_reader_beside_refused_writer.py`. The triggers of `test_connecting_reader_is_admitted` are expected to fail. The last case has no test.
