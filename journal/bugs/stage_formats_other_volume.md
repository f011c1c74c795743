# Staging formats another volume

Status: fixed

Found by a model that tested the store, on release 0.4.0.

**Symptom.** A volume was fenced while `blkid` probed it, and another volume took its `/dev/nbdN` before `mkfs` ran.

**Cause.** Each step opened the path anew, and nothing held the device in between.

**Fix.** `hold_device` opens the device, checks that the kernel's export name has the volume and its attachment, and keeps it open. Every call that uses a
device's path runs inside it.

**Cost.** None.

**Test.** `test_device_keeps_its_index_while_it_is_formatted` in `tests/cluster/test_csi.py`.
