# `handover end` strands a VM that has just been restored

Status: fixed

Found by a model that tested virtual machines.

**Symptom.** `handover end` right after a restore, while a node is down, leaves the VM without its disk. After
a power cut with one node still down, each step of the documented restore exits 0, and the running VM never
gets its disk.

**Cause.** The gateway completes QEMU's handshake while the attach still waits for the third replica.
`handover end` sees no destination, and an ended handover admits none.

**Fix.** `handover end` first waits for an attach that the destination's gateway has begun. Delaying the handshake was
rejected, because QEMU would block its monitor for as long as the volume has no quorum.

**Test.** `tests/cluster/test_vm_start.py`.
