# A destination waits for a source on its own gateway after the list of VMs was lost

Status: fixed

**Resolution.** The gateway no longer reports a switchover or holds a write: the first of the two processes to write fences the
other ([design](../guest-versions.md)). Tested by `test_destination_succeeds_a_source_that_has_exited_meanwhile` in
`tests/cluster/test_vm_gateway_state.py`. The rest of this file describes the earlier design and its tests.

Found by a model that tested [the fence of a resumed source](known2_resumed_source_and_destination_write.md), which causes it. Release 0.2 does not have it.

**Symptom.** A paused VM migrates within one host. The gateway stops and loses its list of VMs, and the source exits before the gateway returns.
The destination's writes wait, on both front ends.

**Cause.** `Decider::MayReleaseFenceDestination` leaves the attachment of a source without a report to that source's release, which knows whether it has
resumed and written. A gateway without the list never runs that release.

**Why it is open.** Without that rule, an outdated destination takes the volume from a resumed source. No fix was tried.

**Test.** The trigger case of `test_destination_succeeds_an_exited_source_on_its_gateway` in `tests/cluster/test_incoming_memory_check.py` is expected to fail.
