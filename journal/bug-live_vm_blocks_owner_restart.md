# A VM with a `--live` disk keeps the volume's owner from starting again

Status: open

Found by a model that tested clients.

**Symptom.** A VM inspects another's disk with the output of `attach-args --live`. The owner exits and is started again two seconds later.
On NBD it fails with "volume is attached by gateway0", which names no process. On vhost-user its requests wait.

**Cause.** The `--live` connection closes when the attachment ends, but the arguments make QEMU reconnect: at once on vhost-user, and at
the next request on NBD. With no VM's session to join, `ExportRouter::SelectSession` gives it a plain session, which owns the volume.

**Fix.** No fix has been tried yet. One option: close a session that has only `--live` connections when a VM opens the volume.

**Test.** `test_owner_restarts_beside_a_live_vm` in `tests/cluster/test_read_only_vm_lifecycle.py`, which is expected to fail.
