# A hot plug under a renamed volume's name froze the VM

Status: fixed

**Found by** a model that tested the store.

**Symptom.** After a forced detach, a rename and an unplug, the hot plug of a new volume with the old name blocked QEMU.

**Cause.** The gateway looked the old volume up by name to end its attachment, and retried forever. Each open of that name waited for it.

**Fix.** `EndAttachment` finds the volume by its id.

**Cost.** See [the clones](restore_orphans_clones.md).

**Test.** `RenamedVolumeTest.AttachmentEndsAfterARename`.
