# A correct guest loses its disks after its source's gateway stopped at the switchover

Status: fixed

**Resolution.** The gateway no longer reports a switchover or holds a write: the first of the two processes to write fences the
other ([design](../guest-versions.md)). Tested by `test_outage_at_the_destination_defers_the_check_to_the_first_request` in
`tests/cluster/test_vm_migration_faults.py`, `test_destination_needs_no_command_after_the_crash_of_the_source_host` in
`tests/cluster/test_vm_migration_faults.py`. The rest of this file describes the earlier design and its tests.

Found by a model that tested [the check of an incoming guest's memory](driver_reset_hides_lost_pages.md), which causes it. Release 0.2 does not have it.

**Symptom.** The source's gateway stops after a vhost-user switchover, and before its report has reached a quorum. The guest's memory is complete.

- If the guest has a UEFI variable store on an NBD volume, `cont` does not return, or the guest is refused.
- Any other guest is served. If its driver later restarts, and its gateway restarts before a request has completed, it is refused, even after `handover end`.

**Cause.** The record keeps the mark of an unsynced log, so only a ring with completed requests proves that the memory is complete. QEMU writes the variable store
before it starts the rings. And the gateway keeps that proof only in memory.

**Why it is open.** The check stays, because without it a guest writes outdated memory to its volumes. No fix was tried. The gateway cannot tell QEMU's write of
the variable store from a guest's. The second case needs the proof in the gateway's list of VMs, or in the record.

**Test.** The trigger cases of `test_guest_with_a_variable_store_resumes` and `test_served_guest_restarts_its_driver_and_reconnects` in
`tests/cluster/test_incoming_memory_check.py` are expected to fail.
