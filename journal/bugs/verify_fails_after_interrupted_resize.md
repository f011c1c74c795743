# `volume verify` failed after an interrupted resize

Status: fixed

A model that tested the operator's tools found it.

**Symptom.** After SIGINT to `volume resize` between its commit to etcd and its requests to the replicas, `volume verify` exited 1 with
"first_block 4864 is out of range". It took 2 of 93 interruptions without a controller, where it lasted until the resize was repeated,
and 2 of 107 with one, where it passed 3 s later. No data was lost.

**Cause.** `VerifyVolume` took the block count from the record, which was larger than the replicas.

The damage scan of `force-recover` had the same mistake in two places: it read a peer beyond that peer's end, and it used the record's
size for a node of release 0.1 or 0.2, which reports none. The first was shown in the simulator, by calling the scan directly. The second
was found by reading.

**Fix.** `FetchBlockCount` returns a replica's own size, from its status or else from its layout. `verify` compares up to the smallest
size. It has already waited until each replica can serve and has every entry, so no earlier write lies beyond that size.
The scan reads each replica only up to its own end. Neither sends a layout.

**Failed attempts.** The first version took the smallest size among those replicas that could serve. If both peers of a smaller replica
missed one survey, `verify` said "identical" although that replica lacked a block in the added range. A model that tested the fix found it.

**Cost.** One more request for each replica on a node of 0.1 or 0.2.

**Tests.** `ControlPlaneTest.VerificationPassesAfterAnInterruptedResize` and `ResyncDamageTest.DamageScanReadsAPeerThatMissedAResize`.
`ControlPlaneTest.VerificationFailsIfASmallerReplicaLacksAnAddedBlock` checks that the smaller size hides no missing write.
