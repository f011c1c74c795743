# A VM with a `--live` disk keeps the volume's owner from starting again

Status: fixed

Found by a model that tested clients.

**Symptom.** A VM inspects another's disk with the output of `attach-args --live`. The owner exits and is started again two seconds later.
On NBD it fails with "volume is attached by gateway0", which names no process. On vhost-user its requests wait.

**Cause.** The `--live` connection closes when the attachment ends, but the arguments make QEMU reconnect: at once on vhost-user, and at
the next request on NBD. With no VM's session to join, `ExportRouter::SelectSession` gives it a plain session, which owns the volume.

**Fix.** A VM's `--live` disk only joins the session of another VM. Without one it is refused, and its requests wait until the owner returns.

**Test.** `test_owner_restarts_beside_a_live_vm` in `tests/cluster/test_read_only_vm_lifecycle.py`.
