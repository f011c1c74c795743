# A restart of the source's gateway fenced the migrated VM

Status: fixed

Found by a model that tested clients, before any release had it.

**Symptom.** A vhost-user migration completed while the source's gateway was down, with writes in the queue. The gateway returned
before the source's QEMU exited, and the destination lost its disk for good.

**Cause.** QEMU starts the queues of a migrated source when it reconnects. The gateway ran the queued writes, which the destination had
too. They followed the destination's [waiting write](known2_resumed_source_and_destination_write.md), and so counted as a resume.

**Fix.** Requests that are already queued when a connection starts under the dirty log are reported as `kBacklog`, which the record keeps
as `has_source_backlog`. Their entries do not fence the destination. A new request, a stop of the queue or the end of logging shows that the
guest has run, and does.

Fencing only after `kResumed` was rejected, because an NBD source reports nothing. Holding the queued requests would stall a guest that
is still in pre-copy.

**Test.** `tests/cluster/test_source_gateway_restart_fences_destination.py`.
