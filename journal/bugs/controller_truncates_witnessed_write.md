# The controller erases a write that only a gateway could prove

Status: open

Found by the model that fixed [controller_bypasses_gateway_witness](controller_bypasses_gateway_witness.md), and shown by a model that tested that fix.

**Symptom.** A write is only on node0 and node1. Both crash with the gateway, and node0's disk is rolled back in place without a
`restore_label`. The controller attaches node0 and node2, and node1 returns before any client connects. Its copy of the write is then
erased, so even `force-recover --from node1` serves the old content. If a client connects first, node1 keeps the write.

**Cause.** The gateway's file of commits proves the write, but the gateway presents it only when a client attaches. node1 lacks the commit
mark, so the controller's writer truncates the entry as uncommitted.

**Attempts.** None for this order. An untried fix: a gateway presents its file to the replicas when it starts, or a replica keeps the
entries that it truncates after an unclean stop.

**Test.** `tests/reproductions/history/controller_truncates_witnessed_write.py` is expected to fail.
