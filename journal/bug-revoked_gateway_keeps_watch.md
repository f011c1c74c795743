# A revoked gateway keeps its etcd watches

Status: open

Found by the models that built and checked walbd, and recorded in its manual or journal.

**Symptom.** A revoked gateway's open etcd watch still reports volume names and members. A store that is cut
off from etcd applies a revocation late. A watch that was opened before the revocation keeps reporting the
catalog. A store without etcd learns of a revocation only when it reconnects or restarts, and a replica that
was down learns of an ended grant from the next controller or writer.

**Cause.** Revocations travel through etcd, which checks a watch's permission only at its start, and has no
request that ends another client's watch.

**Fix.** No fix has been tried yet.

**Test.** `tests/reproductions/field/revoked_gateway_keeps_watch.py`, which is expected to fail.
