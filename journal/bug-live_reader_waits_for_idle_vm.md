# After a gateway restart, a `--live` reader waits for an idle VM

Status: open

Found by a model that tested clients.

**Symptom.** An idle VM has a volume on NBD, and its gateway restarts. The attachment stays, but `NAME@live` is refused until that guest's
next request. A plain client fails to connect, and the requests of another VM's `--live` disk wait.

**Cause.** QEMU's NBD client reconnects only for a request. `ExportRouter::SelectSession` finds no session of the VM for the reader to join,
and the attachment excludes any other.

**Fix.** No fix has been tried yet. One option: start the recorded VM's session for the reader.

**Test.** `test_live_reader_continues_after_a_gateway_restart` in `tests/cluster/test_waiting_vms.py`. The trigger case is expected to fail.
