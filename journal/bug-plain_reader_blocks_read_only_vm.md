# After a gateway restart, a plain reader stops a read-only VM's disk

Status: open

Found by a model that tested clients.

**Symptom.** A VM reads a read-only volume, and its gateway restarts. A plain read-only client, such as a copy of the image, connects before
the VM has reconnected. The VM's requests then wait until that client closes. Without the restart both read. An idle NBD guest does not
reconnect, so the restart may be long past. A vhost-user VM reconnects within about 1 s.

**Cause.** `ExportRouter::SelectSession` lets a plain reader join the session of read-only VMs. `VmTracker::Attach` never joins a plain
session, whose claims refuse the VM's own.

**Fix.** No fix has been tried yet. One option: give plain readers of a read-only volume the kind of session that VMs use.

**Test.** `tests/cluster/test_plain_reader_beside_vm.py`. The trigger case is expected to fail.
