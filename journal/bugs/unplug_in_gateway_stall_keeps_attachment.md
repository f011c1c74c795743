# An unplug during a stall of the gateway keeps the attachment

Status: open

Found by a model that tested virtual machines.

**Trigger.** The gateway does not run for about 50 ms during an unplug.

**Symptom.** The guest stops the queue. Pause the gateway, complete `device_del`, run `chardev-remove` as libvirt does, and resume the
gateway. Expected: the attachment ends. Observed: `volume info` lists the VM as "has not reconnected" for good, so no other VM can attach
the volume.

**Cause.** `src/gateway/vhost_user/device.cc` counts a closed back-end channel as an unplug only while the main socket is still open, so the
result depends on when the gateway polls.

**Related.** By reading, an unplug during a reload or a restart of the gateway.

**Attempts.** None. An untried fix: QEMU reconnects a live device within seconds, and a removed one never. Check `/proc/PID/fd`, or end the
holder but keep the disk's version, as for an interrupted disk.

**Test.** `tests/reproductions/vm/unplug_in_gateway_stall_keeps_attachment.py` is expected to fail.
