# An open disk changed to another snapshot's content

Status: fixed

**Found by** a model that tested the store.

**Symptom.** A snapshot was deleted and created again under its name. QEMU reconnected, and read the new snapshot through the old disk.

**Cause.** A snapshot's export name had no id.

**Fix.** `volume uri --snapshot` prints `NAME@snapshot:SNAPSHOT@ID`, and a gateway refuses it for a snapshot with another id.

**Cost.** The id needs format version 5.

**What remains.** An export name without an id selects by name at each connection, like that of a volume. NBD does not tell a reconnect from a new client.

**Test.** `RenamedVolumeTest.SnapshotIdExcludesALaterSnapshotOfThatName`.
`test_disk_without_an_id_does_not_change_to_a_later_snapshot` in `tests/cluster/test_indistinguishable_clients.py` is expected to fail.
