# `detach --force --from` does not close the plain client of a paused gateway

Status: open

Found by a model that tested recent fixes of the writer, the replicas and the stores.

**Symptom.** An unconfined gateway is paused for 9 s, and the volume is detached from it by force. The command succeeds. The gateway
resumes, and the old connection's writes are acknowledged. Without `--from`, or without the pause, the connection closes.

**Cause.** The silence timeout has ended the claims, so `RevokeAttachment` sees no owner. It commits only a maintenance epoch, which
names the old session and does not fence it.

**Fix.** None. Nothing records the gateway of a plain client that has no claim, so a fence could close another
gateway's client, which `--from` must spare. The ownership record would need that name.
Fencing whenever no client is connected was rejected for that reason. So was waiting for the client, which cannot tell a paused
gateway from one that has exited.

**Test.** `tests/reproductions/history/forced_detach_spares_silent_client.py`, which is expected to fail.
