# A node refuses its own disk, which crashed under release 0.1

Status: open

Found by a model that tested the operator's tools.

**Symptom.** A node of 0.1 is killed, and one of its disks is not mounted at the first start of this release. When the disk is back, the node
exits with `may not use store`, and its other stores stay down too. So does a crashed node of 0.1 that was removed and starts again.
No data is lost: after `node adopt --force` the node starts. A clean stop of 0.1 avoids it. Release 0.2 refuses the returning disk too.

**Cause.** Release 0.1 records no claim, so `ReadStoreHolder` takes the holder's address from the node's record, by store id. A start without
the disk registers that store with id 0, and `node remove` deletes the record. With an empty address, `IsRestartInPlace` is false.

**Fix.** None. Admitting the disk by the node's name alone was considered and not tried: without an address the holder cannot be probed, so
a copy would start beside a running original.

**Test.** `tests/cluster/test_crashed_disk_of_release_0_1.py`, whose cases are expected to fail.
