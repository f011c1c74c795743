# An independent check of the promises

A model that wrote none of walbd recorded clients on real processes under faults, and checked the records.
`tests/cluster/test_snapshot_faults.py` and `test_snapshot_recovery.py` are its tests.

## How P9 is checked

Every sector that a client writes names its write. `harness/snapshot_checker.py` reduces P9 to the linearizability check of `nbd_history`:

| Claim | Check |
|---|---|
| A snapshot holds every earlier write and no later one | Its content enters the volume's history as a read that lasts as long as `snapshot create` did |
| It is a state that a power cut could leave, also across a group | That read starts no earlier than the newest write in any snapshot of the group was submitted |
| It never changes | Every scan equals the first, also the one before its deletion, and those of its imported copies |
| A clone, a rollback or an import starts as its snapshot, and sees no later write of another volume | A new history starts with that content. Any other volume's write is data that nobody wrote |
| No client sees a partial rollback | After a failed or killed rollback, a scan equals the old content or the snapshot |
