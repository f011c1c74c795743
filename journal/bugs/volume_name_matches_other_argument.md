# A hot-plugged disk counted as a migrated guest's

Status: fixed

Found by a model that read the code. No release has the bug.

**Symptom.** A QEMU that was started with `-incoming` hot-plugs a volume whose name is also a word of another argument: `nbd`, `unix`,
a directory, or the VM's name in a monitor socket's path. The disk needs a handover like a migrated one, and an open handover admits it.

**Cause.** `NamesVolume` accepted the name anywhere in an argument that contains `nbd` or `.sock`.

**Fix.** The name must be an NBD export name, or the file name of a `-chardev` socket that QEMU connects to.

**Test.** `DiskOriginTest`.
