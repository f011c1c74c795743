# A VM whose stores cannot record it loses its volume while its gateway is down

Status: open

Found by a model that tested [the fix that lets such a VM reconnect](bug-writer_beside_unrecorded_vm.md). The bug is older than that fix.

**Symptom.** A VM has run since before the switch from 0.1. Two stores of its volume stay at version 1, because their file systems are full.
While its gateway is down, a plain client on another gateway writes the volume. The VM then reconnects, and reads that client's block in place of its own.
If a second VM starts in that interval instead, the first one's requests wait, and the second gets the volume when the stores have space.
Both happen on vhost-user and on NBD. With only one store at version 1, the plain client is refused.

**Cause, by reading.** An ownership record needs two stores that have switched. Without one, only the session's claims exclude other clients, and they end with
the gateway. `DecideOwnership` then admits the returning VM as a plain client, whichever client was the last.

**Why it is open.** No fix has been tried. A store of version 1 cannot save the attachment. Plain writers could wait for the record's quorum as a starting VM does,
or the gateway's list of VMs could keep the VM's last session id, so that the VM is refused after another.

**Test.** `test_plain_writer_is_refused_while_the_gateway_is_down` in `tests/cluster/test_gateway_restart_beside_unswitched_stores.py` is expected to fail.
