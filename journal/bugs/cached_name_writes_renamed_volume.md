# A cached name led to a renamed volume while etcd was slow

Status: fixed

**Found by** a model that tested the store.

**Symptom.** A snapshot's reader was open during a rename. While etcd paused, a client of the new volume with the old name read and overwrote the renamed one.

**Cause.** After 250 ms the gateway used the layout of any session of that name, although a snapshot's reader does not prevent a rename. A session that was
opened under both names also left its old route behind.

**Fix.** A snapshot's session lends its layout only to an export name with that snapshot's id. A route moves with a rename. A new client is refused if its
session or its replicas have another name.

**Cost.** While etcd is down, a further connection to a snapshot needs the name with the id.

**Test.** `RenamedVolumeTest.SnapshotReaderDoesNotLendItsLayoutToTheName`, `SessionThatHasLearnedOfARenameRefusesTheOldName` and
`SessionOfBothNamesLeavesNoRoute`.
