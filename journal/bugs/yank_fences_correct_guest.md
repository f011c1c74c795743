# A source that exits just after a yank of its socket fences a correct guest

Status: fixed

**Resolution.** The gateway no longer reports a switchover or holds a write: the first of the two processes to write fences the
other ([design](../guest-versions.md)). Tested by `test_closed_socket_fences_no_guest` in
`tests/cluster/test_vm_migration_faults.py`. The rest of this file describes the earlier design and its tests.

Found by a model that tested [the fence for a resumed source](known2_resumed_source_and_destination_write.md), which caused it.

**Symptom.** Under an open handover, a vhost-user source pauses, resumes and writes. QEMU's `yank` closes the disk's socket, the migration completes,
and the source is killed before it reconnects, which takes 1 s. The destination has the guest's latest state, and is fenced. It showed on QEMU 7.2 and 10,
and not without the pause, with an exit 3 s later, or on a heavily loaded machine. By reading, a reconnect or a restart of the driver under the handover now acts as that pause.

**Cause.** `Connection::CloseTransport` takes any close by the peer in `RunState::kWritten` for the death of the process. Only a reconnect clears
`has_outdated_destination`.

**Why it is open.** No fix has been tried. The fence could require that the exit follows the close at once.

**Test.** `test_correct_destination_succeeds_a_source_with_a_closed_socket` in `tests/cluster/test_fence_gaps.py` is expected to fail. It delays QEMU's reconnect.
