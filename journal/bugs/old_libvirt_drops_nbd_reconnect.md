# A gateway restart fails guest I/O on NBD under libvirt before 9.2

Status: open

Found by the models that built and checked walbd, and recorded in its manual or journal.

**Symptom.** Under libvirt before 9.2, a gateway restart fails the I/O of NBD disks. The guest gets I/O errors
as soon as the gateway stops.

**Cause.** Debian 12's libvirt silently drops the `<reconnect>` element that `attach-args` prints.

**Fix.** No fix has been tried yet. The gateway cannot set a client's reconnect delay. A fix must pass it to QEMU outside the `<disk>`
element that `attach-args` prints, or keep the connections open across a gateway's restart.

**Test.** `tests/reproductions/libvirt/old_libvirt_drops_nbd_reconnect.py`, which is expected to fail.
