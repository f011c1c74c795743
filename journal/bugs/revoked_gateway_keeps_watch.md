# A revoked gateway keeps its etcd watches

Status: open

Found by the models that built and checked walbd, and recorded in its manual or journal.

**Symptom.** A revoked gateway's open etcd watch still reports volume names and members. A store that is cut
off from etcd and from the command applies a revocation late. A watch that was opened before the revocation keeps reporting the
catalog. A store without etcd learns of a revocation only when it reconnects or restarts, and a replica that
was down learns of an ended grant from the next controller or writer.

**Cause.** Revocations travel through etcd, which checks a watch's permission only at its start, and has no
request that ends another client's watch.

**Fix.** None for the watch. In etcd's source (`v3rpc/watch.go`, in 3.4.23 and in commit ebc79446e2 of December 2026), only the creation of a watch
checks the permission. In a trial, a watch also outlasted its certificate's entry in [etcd's revocation list](revoked_role_keeps_etcd.md).
Gateways would have to [lose their access to the catalog](gateway_reads_all_records.md).

The command now [sends the revocation to the stores](revocation_misses_partitioned_store.md) that it reaches.

**Test.** `tests/reproductions/field/revoked_gateway_keeps_watch.py`, which is expected to fail.
