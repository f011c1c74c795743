# `qemu-img info` takes a read-only disk from a VM

Status: open

Found by a model that tested clients.

**Symptom.** A VM has a `--read-only` NBD disk of a writable volume. The gateway restarts, and the idle guest does not reconnect.
`qemu-img info` opens the URI that `volume uri` prints, and writes nothing. The VM's later requests wait until it is restarted.

**Cause.** NBD does not say whether a client will write. `Decider::Admit` sets `last_writer_session_id` when a session with a
writable export name attaches, and `VmTracker::Attach` refuses a reader that knows another value.

**Fix.** No fix has been tried yet. One option: record a plain session as the last writer at its first write.

**Test.** `test_read_only_vm_reconnects_after_qemu_img_info` in `tests/cluster/test_vm_spurious_refusals.py`, which is expected to fail.
