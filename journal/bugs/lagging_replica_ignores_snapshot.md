# A replica that replays more than 1,024 markers ignores the rest

Status: fixed

Found by a model that tested the store.

**Symptom.** A node is down while 1,040 snapshots of a quiet volume are created and deleted. After its replay it is `current` and the health is `ok`, but it
lacks the remaining snapshot for good.

**Cause.** A replica stores at most 1,024 snapshots, and ignored the markers beyond that. The replay outran the deletions. Only the snapshots that a replica listed
were ever counted as damaged or imported, and never one that it lacked.

**Fix.** A marker waits for admission while it could exceed the limit, until a deletion has made room. Every 2 s a replica also compares its snapshots with its
layout's. It adds one that a peer lists at a seq that the replica has committed, counts it as damaged, and imports it. That repairs what release 0.4.0 has left.

**Cost.** Such a replay waits for one checkpoint for each deletion. A replica polls its peers every 2 s for a snapshot that none of them has, until it is deleted.

**Tests.** `P9ReplayOfMoreMarkersThanAReplicaStoresSkipsNone` and `P9ReplicaImportsASnapshotOfItsLayoutThatItLacks`.
