# A refused CSI clone leaves its snapshot

Status: fixed

Found by a model that tested the store, on release 0.4.0.

**Symptom.** The source kept a `csi-clone-` snapshot that no CSI call lists, and a later clone of that name got its outdated content.

**Cause.** The driver deleted the temporary snapshot only after a success, and reused an existing one.

**Fix.** The driver replaces the snapshot unless the new volume exists. It deletes it after a final error, and with an unfinished clone. A failed flatten is
`UNAVAILABLE`, because after a final code the caller would forget a volume that exists.

**Cost.** None.

**Test.** `test_refused_clone_leaves_no_snapshot_and_no_outdated_content` in `tests/cluster/test_csi.py`.
