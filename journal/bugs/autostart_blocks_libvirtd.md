# An autostart domain blocks libvirtd while etcd is unreachable

Status: open

Found by a model that tested the package under libvirt.

**Symptom.** If etcd is unreachable at boot, an autostart vhost-user domain hangs libvirtd until it returns.
libvirtd answers no command, far beyond the 90 s for which the unit may delay it. Other autostart domains may
not start either.

**Cause.** The gateway listens only after it has reached etcd. QEMU retries its first connection without a
limit, and libvirt 9.0 waits for it.

**Fix.** No fix has been tried yet. One option: listen before etcd is reached, and close the connections of
unknown processes.

**Test.** `tests/reproductions/libvirt/autostart_blocks_libvirtd.py`, which is expected to fail.
