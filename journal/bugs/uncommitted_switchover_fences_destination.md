# A gateway restart before the report of a switchover has committed fences a correct guest

Status: fixed

**Resolution.** The gateway no longer reports a switchover or holds a write: the first of the two processes to write fences the
other ([design](../guest-versions.md)). Tested by `test_outage_at_the_destination_defers_the_check_to_the_first_request` in
`tests/cluster/test_vm_migration_faults.py`. The rest of this file describes the earlier design and its tests.

Found by a model that tested [the mark of an unsynced log](reset_before_close_skips_fence.md), which caused it.

**Symptom.** A vhost-user guest has a request in pre-copy, and the volume has no quorum at the switchover. The source's gateway restarts before
the quorum returns, and the source then exits. The destination has complete memory, and is fenced. It showed in 30 of 30 runs on QEMU 7.2, and not on
QEMU 10. A `takeover` in place of the restart fences it on both. Since [the mark is also set after `handover end`](ended_handover_sets_no_mark.md),
that includes a handover that ended before the pre-copy.

**Cause.** The report that clears the mark is lost with the gateway. A migrated source on QEMU 7.2 reconnects without starting a queue, so it
sends no further report, and its release fences a destination that has the mark.

**Why it is open.** The record and the reconnect are the same as those of a guest that has reset its device and lost pages. No fix has been tried.

**Test.** `tests/cluster/test_uncommitted_switchover.py`. Its trigger case is expected to fail.
