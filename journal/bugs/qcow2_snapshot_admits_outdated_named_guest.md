# A later qcow2 snapshot admits an outdated guest with a named attachment

Status: fixed

Found by a model that tested the store, in the fix of [an unchecked restore](named_attachment_restores_outdated_guest.md).

**Symptom.** A guest was saved. Another client wrote its qcow2 image and ran `qemu-img snapshot -c`. The restore of the outdated guest succeeded.

**Cause.** The gateway admits a guest whose image equals one of its internal snapshots, because `loadvm` reverts both. It did so for `-incoming` too, which reverts nothing.

**Fix.** Only a process that has loaded a snapshot gets that exception.

**Cost.** If the gateway exits between the arrival of the token and that comparison, `loadvm` is refused and must be repeated.

**Test.** `test_guest_is_not_restored_on_an_image_with_a_later_snapshot` in `tests/cluster/test_named_attachments.py`.
