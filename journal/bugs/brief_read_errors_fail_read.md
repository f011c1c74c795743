# Brief read errors on all three disks failed a read

Status: fixed

Found by the simulator, with `--read-errors`.

**Symptom.** A read returned EIO although no disk had lost its block. Each had failed one read, not necessarily at the same time.

**Cause.** A replica reports a read error as damage, and the writer gave up as soon as every voter had reported damage once.

**Fix.** The writer, or a handover's destination, discards those reports and asks again for 2 s.

Errors that lasted longer still gave EIO, in one of 2,500 seeds. So a replica also reads its superblock before it reports damage to a client.
If that fails too, it gives no answer for the block, and the read waits as for a replica that is down.

**Cost.** A read of a block that is lost fails 2 s later, and waits for as long as one of its replicas' disks fails every read. A block that is
unreadable for 2 s on three otherwise readable disks gives EIO, like three bad sectors.

**Test.** `ReplicaReadTest.S9BriefReadErrorsOnAllDisksFailNoRead`, `S9BriefReadErrorsOnAllDisksFailNoReadOfADestination` and
`S9ReadWaitsWhileAllDevicesFailEveryRead`.
