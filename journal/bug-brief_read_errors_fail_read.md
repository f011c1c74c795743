# Brief read errors on all three disks failed a read

Status: fixed

Found by the simulator, with `--read-errors`.

**Symptom.** A read returned EIO although no disk had lost its block. Each had failed one read, not necessarily at the same time.

**Cause.** A replica reports a read error as damage, and the writer gave up as soon as every voter had reported damage once.

**Fix.** The writer, or a handover's destination, discards those reports and asks again for 2 s.

**Cost.** A read of a block that is lost fails 2 s later. Errors that last longer on all three disks still give EIO. The simulator injected
those in one of 2,500 seeds with `--read-errors`, and reports that EIO as a violation.

**Test.** `ReplicaReadTest.S9BriefReadErrorsOnAllDisksFailNoRead` and `S9BriefReadErrorsOnAllDisksFailNoReadOfADestination`.
