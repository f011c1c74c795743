# A VM that is saved after a gateway restart in a pause cannot be restored

Status: fixed

**Resolution.** A migration or save of a guest whose memory or queues may be incomplete now fails while its source still runs
([design](../guest-versions.md)). Tested by `test_save_of_a_paused_vm_with_a_running_queue_is_refused` in
`tests/cluster/test_vm_restore.py`. The rest of this file describes the earlier design and its tests.

Found by a model that tested virtual machines.

**Symptom.** A vhost-user VM that stays paused across a gateway restart is saved without an error, and cannot
be restored. The save succeeds, and QEMU rejects the state when it loads it. The guest's memory is lost, and
the volume is intact.

**Cause.** QEMU starts a paused VM's queues when it reconnects and does not stop them again. It saves an old
available index beside a newer used index. The back end cannot see the run state.

**Fix.** No fix has been tried yet. A fix needs QEMU to stop those queues before it saves, or a gateway that completes no request
of a paused guest. The second needs the run state, and [holding a reconnected guest's writes](paused_destination_takes_volume.md) failed for another bug.

**Test.** `tests/reproductions/vm/restart_during_pause_breaks_saved_state.py`, which is expected to fail.
