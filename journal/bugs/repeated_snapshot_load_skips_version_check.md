# The second load of a snapshot is not checked

Status: fixed

Found by a model that tested the store, on release 0.4.0.

**Symptom.** A second `loadvm` of one snapshot succeeded after another VM had written the volume.

**Cause.** The gateway recognized a leftover token file by the hash of its content, and every load of a snapshot has the same content.

**Fix.** The hash includes the file's inode number and modification time. A nonce from the relay would not have protected a host whose relay is still of release 0.4.

**Cost.** None.

**Test.** `VmMigrationTest.HolderLoadsOnlyATokenWithThePresentVersion`, and `test_snapshot_is_refused_after_its_own_process_has_written`.
