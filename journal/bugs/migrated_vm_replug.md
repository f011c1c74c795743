# After one refused plug, a migrated NBD VM could not plug its volume again

Status: fixed

Found by a model that tested clients, before any release had it. A migrated VM unplugged its disk, and was refused once while
another client had the volume. Every later plug of the free volume was refused too.

The refusal removed the disk from the gateway's list, so the next plug counted as the incoming disk, which needs a handover. The
entry of a replugged incoming disk now stays.

Tests: `tests/cluster/test_migrated_vm_replug.py`, and `test_migrated_vm_plugs_its_disk_again_after_a_refusal` in `tests/cluster/test_vm_handover.py`.
