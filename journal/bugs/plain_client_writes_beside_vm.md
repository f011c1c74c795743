# A plain client wrote beside a VM that had booted under a handover

Status: fixed

Found by a model that tested virtual machines (`plain_client_writes_beside_vm`). After a cold migration, a plain client changed the
running VM's disk. With a plain reader, `handover end` fenced the VM.

The VM was only the recorded destination until its first write, and plain clients on other gateways ignored that record.

- A VM that is no migration's destination fences a connected plain client when it registers.
- Beside a recorded destination, only a plain session that was there before it continues. A reader does not become a writer, and does not
  count as the source when the handover ends.

Cost: a plain source that loses its session during a handover to a VM cannot return until that VM has exited.

Tests: the last two of `tests/cluster/test_vm_switchover.py`, and `OwnershipPolicyTest`.
