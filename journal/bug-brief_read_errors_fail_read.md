# Brief read errors on all three disks failed a read

Status: fixed

Found by the simulator, with `--read-errors`.

**Symptom.** A read returned EIO although no disk had lost its block. Each had failed one read, not necessarily at the same time.

**Cause.** A replica reports a read error as damage, and the writer gave up as soon as every voter had reported damage once.

**Fix.** The writer discards those reports and asks again, for 2 s.

**Cost.** A read of a block that is lost fails 2 s later. Errors that last longer on all three disks still give EIO, as they do at once
for a handover's destination that has not yet written.

**Test.** `ReplicaReadTest.S9BriefReadErrorsOnAllDisksFailNoRead`.
