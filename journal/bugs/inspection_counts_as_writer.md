# `qemu-img info` takes a read-only disk from a VM

Status: fixed

**Resolution.** A guest now carries its volume's version, and the replicas admit only the current one
([design](../guest-versions.md)). Tested by `test_reader_continues_after_a_restart_and_an_inspection` in
`tests/cluster/test_vm_read_only.py`, `test_clients_that_only_read_do_not_outdate_a_saved_state` in
`tests/cluster/test_vm_restore.py`. The rest of this file describes the earlier design and its tests.

Found by a model that tested clients.

**Symptom.** A VM has a `--read-only` NBD disk of a writable volume. The gateway restarts, and the idle guest does not reconnect.
`qemu-img info` opens the URI that `volume uri` prints, and writes nothing. The VM's later requests wait until it is restarted.

**Cause.** NBD does not say whether a client will write. `Decider::Admit` sets `last_writer_session_id` when a session with a
writable export name attaches, and `VmTracker::Attach` refuses a reader that knows another value.

**Failed attempt.** A plain session stayed read-only until its first write, or until a handover started. The test below then passed.
But a plain writer that had connected after a VM, and had not written yet, was disconnected at `handover start`: it counted as a new
writer, which `AdmitPlainClient` refuses. So a remote QEMU whose guest had only read would lose its disk during its migration.

One field says both which session is the source and which has written. Separating them changes the ownership record's format.

**Test.** `test_read_only_vm_reconnects_after_qemu_img_info` in `tests/cluster/test_vm_spurious_refusals.py`, which is expected to fail.
