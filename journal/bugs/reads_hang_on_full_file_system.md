# After a gateway restart, a full file system blocks reads

Status: partly fixed

Found by a model that tested the store.

**Symptom.** With one node down and one file system full, a new client cannot read. Reads work until the
gateway restarts, and then wait.

**Cause.** By reading: the full store refuses the uncommitted entries that precede the new epoch's start, so
the attach never commits.

**Fix.** On a full file system, the uncommitted entries that a new writer inherits may fill the journal to 15/16 in place of 7/8.
With a journal of 512 MiB or more, that is room for a whole window of one volume.

**What remains.** The attach still waits if those entries exceed that room, or if the full store also lacks committed entries.
No fix has been tried for that. An attach must commit an epoch after those entries on two replicas, so a fix needs reads that work without a new epoch.

**Tests.** `StoreFaultTest.S7NewClientReadsWithOneNodeDownAndOneFileSystemFull`. For what remains,
`tests/reproductions/store/reads_hang_on_full_file_system.py`, which is expected to fail.
