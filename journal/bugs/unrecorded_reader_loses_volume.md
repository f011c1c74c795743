# A reader beyond the record's capacity keeps no writer out

Status: fixed

Found by a model that tested the store, on release 0.4.0.

**Symptom.** With more than 56 read-only VMs, a writer started once the recorded ones had exited, and the remaining reader lost its disk.

**Cause.** The ownership record has 4 KiB, and further readers joined only from a session, which an idle NBD disk lacks after a restart.

**Fix.** Once the record is half full, one *reader group* stands for all further readers of a gateway. It leaves with that gateway's last reader of the volume. Release
0.4 takes it for the read-only attachment `+readers`. About 35 groups fit, so the bug remains for readers on further gateways.

**Cost.** The readers of a group confirm each read with a quorum, which began at the 57th reader before and now at about the 30th. `volume info` does not list their
processes.

**Test.** `OwnershipPolicyTest.ReadersBeyondTheCapacityOfTheRecordKeepWritersOut`.
`OwnershipPolicyTest.ReaderBeyondTheLastReaderGroupKeepsWritersOut` is expected to fail. Such a reader loses its disk, and reads nothing wrong. Refusing it would stop
VMs that release 0.4 serves, and a mark in the record for all further readers would never be removed, because nobody knows the last of them.
