# A disk with a new export name was refused while the fenced disk reconnected

Status: fixed

Found by a model that reviewed a retry in `test_new_export_name_admits_a_new_disk_but_not_the_disconnected_one`.

**Symptom.** A VM had a fenced NBD disk with a waiting request. Adding the volume again as `NAME@ID+N` failed in 8 of 441 attempts, and the gateway logged `already has volume`. QEMU does not repeat the first open of a disk.

**Cause.** A new disk replaces only a disk that is not in use. QEMU keeps reconnecting the fenced disk, and each attempt counts as a use until it is refused.

**Fix.** The new disk's open waits for that attempt to end, for up to 10 s. Then none of 444 attempts failed, and the test has no retry any more.

**Test.** `VmRegistryTest.NumberedDiskWaitsForTheReconnectOfAFencedDisk`.
