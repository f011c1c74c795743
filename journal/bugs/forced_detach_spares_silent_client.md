# `detach --force --from` does not close the plain client of a paused gateway

Status: partly fixed

Found by a model that tested recent fixes of the writer, the replicas and the stores.

**Symptom.** An unconfined gateway is paused for 9 s, and the volume is detached from it by force. The command succeeds. The gateway
resumes, and the old connection's writes are acknowledged. Without `--from`, or without the pause, the connection closes.

**Cause.** The silence timeout has ended the claims, so `RevokeAttachment` sees no owner. It commits only a maintenance epoch, which
names the old session and does not fence it.

**Fix.** A replica remembers the gateway of a client whose connection it has lost, and reports it while that session is the last in its log.
The command commits an epoch, and fences the session if a replica of that epoch names the gateway.

Fencing whenever no client is connected was rejected, because `--from` must spare another gateway's client. So was waiting for the client, which
cannot tell a paused gateway from one that has exited.

**What remains.** The name is only in memory, so the bug returns if the volume's nodes restart during the pause. The stored formats have no field for it.

**Tests.** `tests/cluster/test_forced_detach.py`. `tests/reproductions/history/forced_detach_spares_silent_client.py`, which restarts the nodes, is
expected to fail.
