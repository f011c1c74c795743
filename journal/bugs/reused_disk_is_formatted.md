# A node formatted a retired disk that held another file system

Status: fixed

A model that tested upgrades and node management found it. A former store was repartitioned and given ext4. A node that
still listed it formatted it.

**Cause.** The second superblock, at 512 KiB, lies before the first partition and survived. The disk counted as a damaged
store without volumes.

**Fix.** A device is foreign if it has a boot signature, or if its first superblock is gone and the rest of its first
256 KiB, which a store keeps zero, has data. A first attempt looked at the boot signature only without a superblock, but `sfdisk` keeps the first 440 bytes. md leaves the first block alone, so its magic number in the second counts too, except at
format version 1, where it may be older than the store. Probing with libblkid was rejected: it also looks inside the
journal, where a guest chooses the bytes.

**Cost.** Damage to both the first superblock and the blocks after it now needs `node format --force`.

**Test.** `test_foreign_signatures.py::test_store_that_another_program_has_taken_over_is_left_unchanged`. The test of
signatures that release 0.1 left now uses a store of that release.

A model that tried to break this fix found that it missed `mkswap`, which writes only the first block (`swap_area_is_overwritten`).
That signature is now checked too: `test_store_that_has_become_a_swap_area_is_left_unchanged`.
