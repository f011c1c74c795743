# A destination displaces its read-only source after `set --writable`

Status: fixed

Found by a model that tested the store.

**Symptom.** A vhost-user VM starts on a read-only volume, and `volume set --writable` follows. The operator starts a handover and the
destination's QEMU. The source's requests then wait, although no migration has begun: "volume is attached by" the destination. NBD is not affected.

**Cause.** The destination's device is writable, so it registers at its handshake with `excludes_plain_source` (`GetVmConditions`).
The record omits the read-only source, and `Decider::AdmitDestination` stops that session like a plain client's.

**Fix.** The registration ignores `excludes_plain_source` while the record has `has_had_read_only_vm`. Every writer clears that flag, so
the session that continues cannot write. Stores of 0.2 [drop the flag](old_store_drops_record_fields.md).

**Test.** `test_read_only_source_reads_beside_its_destination` in `tests/cluster/test_handover_edge_cases.py`.
