# After a gateway restart, a `--live` reader waits for an idle VM

Status: fixed

**Resolution.** A read-only VM is now a holder in the ownership record, like any other VM ([design](../guest-versions.md)). Tested
by `test_live_disk_continues_beside_a_read_only_vm` in `tests/cluster/test_vm_read_only.py`. The rest of this file describes the
earlier design and its tests.

Found by a model that tested clients.

**Symptom.** An idle VM has a volume on NBD, and its gateway restarts. The attachment stays, but `NAME@live` is refused until that guest's
next request. A plain client fails to connect, and the requests of another VM's `--live` disk wait.

**Cause.** QEMU's NBD client reconnects only for a request. `ExportRouter::SelectSession` finds no session of the VM for the reader to join,
and the attachment excludes any other.

**Fix for a VM with an attachment.** `VmTracker::ResumeOwnerSession` runs the VM's own `Attach`, and holds the handle until the reader has
joined. That equals a reconnect of the VM which closes without a request, so it passes the same checks, and a fenced VM stays fenced.

**What remains.** A VM's `--live` disk waits beside an idle read-only VM. That VM has no attachment, and the gateway cannot see whether it
still has its disk. A session kept for it could [keep a writer out](live_vm_blocks_owner_restart.md) after an unplug, so none is.

**Tests.** In `tests/cluster/test_waiting_vms.py`: `test_live_reader_continues_after_a_gateway_restart`,
`test_live_reader_does_not_readmit_a_detached_vm` and `test_live_reader_of_a_migrated_source_fences_nothing`. The trigger case of
`test_live_disk_continues_beside_a_read_only_vm` is expected to fail.
