# After a gateway restart, a plain reader stops a read-only VM's disk

Status: fixed

Found by a model that tested clients.

**Symptom.** A VM reads a read-only volume, and its gateway restarts. A plain read-only client, such as a copy of the image, connects before
the VM has reconnected. The VM's requests then wait until that client closes. Without the restart both read. An idle NBD guest does not
reconnect, so the restart may be long past. A vhost-user VM reconnects within about 1 s.

**Cause.** `ExportRouter::SelectSession` lets a plain reader join the session of read-only VMs. `VmTracker::Attach` never joins a plain
session, whose claims refuse the VM's own.

**Fix.** If the volume has no session and the gateway lists a running VM that has read it, a plain reader starts the session of read-only
VMs. It would have joined that session without the restart. The session cannot write, and the VM's reconnect still checks that the volume
has had no writer.

**Cost.** A plain client cannot write beside that reader, as it cannot while the VM is connected.

**Test.** `tests/cluster/test_plain_reader_beside_vm.py`.
