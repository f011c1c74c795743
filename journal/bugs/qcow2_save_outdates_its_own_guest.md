# QEMU 7.2 outdates the guest that it has just saved

Status: fixed

Found by a model that tested the store, on release 0.4.0.

**Symptom.** With a qcow2 image that has lazy refcounts or a persistent bitmap, a save succeeded and could never be restored.

**Cause.** QEMU 7.2 closes the image after it has taken the token, and those writes commit a new version. QEMU 10 closes it first.

**Fix.** The gateway reads the image's header, and refuses the token while the refcounts are dirty or a bitmap is in use. The VM keeps running, and the message names the
remedies. Reserving a version for the closing writes was rejected: nothing tells them from those of a resumed guest. A bitmap that QEMU has added and never stored is
invisible, so the first save after `checkpoint-create` still has the bug.

**Cost.** One read for each writable NBD disk at a switchover. Such an image migrates from QEMU 7.2 only under an unverified handover. `savevm` of it is refused on every
version, and so is a migration with a bitmap that a crash has left in use.

**Test.** `test_save_of_an_image_that_qemu_writes_at_its_close_fails_or_can_be_restored` in `tests/cluster/test_vm_migration_images.py`.
