# `handover end` strands a VM that has just been restored

Status: open

Found by a model that tested virtual machines.

**Symptom.** `handover end` right after a restore, while a node is down, leaves the VM without its disk. After
a power cut with one node still down, each step of the documented restore exits 0, and the running VM never
gets its disk.

**Cause.** The gateway completes QEMU's handshake while the attach still waits for the third replica.
`handover end` sees no destination, and an ended handover admits none.

**Fix.** No fix has been tried yet. One option: delay the handshake until the destination is recorded.

**Test.** `tests/reproductions/vm/handover_end_strands_restored_vm.py`, which is expected to fail. The result
depends on timing, so a pass does not fail the suite.
