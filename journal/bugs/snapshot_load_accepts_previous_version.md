# `loadvm` resumes a guest from before its own process's writes

Status: fixed

Found by a model that tested the store, on release 0.4.0.

**Symptom.** After `savevm` and later writes, `loadvm` succeeded in the QEMU that had written. The outdated guest read and wrote its disk.

**Cause.** The gateway compared the token with the versions in the process's file. That list keeps the previous version beside a new one, so that a crash before the
commit is harmless.

**Fix.** A loaded state has the origin `kLoaded` in that file until the ownership policy has compared it with the record's version, for a holder too
([design](../loaded-guests.md)). Pruning the list would have left a crash between the commit and the pruning.

**Cost.** `loadvm` needs a quorum. A refused process stays the holder until it exits or loads a current state.

**Test.** `test_snapshot_is_refused_after_its_own_process_has_written` in `tests/cluster/test_vm_unchecked_states.py`, and
`OwnershipPolicyTest.HolderThatLoadsAGuestNeedsThePresentVersion`.
