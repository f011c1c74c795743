# `enable-vmstate` leaves a named vhost-user disk unable to migrate

Status: open

Found by a model that tested virtual machines.

**Trigger.** Plain use, in the manual's order: `attach-device` of a vhost-user disk with `--attachment`, and then `domain enable-vmstate`.

**Symptom.** Hot-plug the disk, add the `dbus-vmstate` object, and save the VM. Expected: the save completes, as it does without a name.
Observed: QEMU refuses with "Migration disabled: vhost lacks VHOST_F_LOG_ALL feature". The manual's table of causes lacks this one.

**Cause.** `src/gateway/vm_registry.cc` and `src/gateway/vhost_user/device.cc` withhold that feature unless the relay was connected when the
socket was accepted. QEMU keeps its migration blocker until the next handshake.

**Related.** By reading, a `--live` vhost-user disk.

**Attempts.** None. An untried fix: let `enable-vmstate` report such a disk, and document that it must run before the plug.

**Test.** `tests/reproductions/vm/enable_vmstate_leaves_named_disk_unmigratable.py` is expected to fail.
