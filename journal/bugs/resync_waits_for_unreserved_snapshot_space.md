# A resync waits for snapshot space that is not reserved

Status: open

Found by a model that tested snapshots and clones.

**Trigger.** One ordinary fault, a node that is down long enough to resync. The store is not overcommitted, but has less free space than the
guest writes during the resync.

**Symptom.** Snapshot a volume of 159 MiB and overwrite it: 353 of 369 MiB are reserved. Stop node2, write 80 MiB, start node2, and write 12
MiB during its resync. Then stop node0. Expected: the resync ends. The peers take the same writes without any new space, because the
snapshot already has those blocks. Observed: node2 stays at "0 of 20320 blocks remain", and logs that an entry "waits for admission to the
journal". `status` says that it is copying, and names no lack of space. With node0 stopped, writes wait.

**Cause.** The reset of the log starts an empty delta (`src/store/snapshot_preserver.cc`), so every block is charged and preserved again
(`src/store/snapshot_state.cc`), outside any reservation. Only `StartImport` drops that delta, and `src/replica/resyncer.cc` first waits for
the log that is blocked.

**Related.** The duplicate delta also takes the reserved space of the store's other volumes. By reading, the boundary after an unreadable
index and a marker that arrives in a resync do the same.

**Attempts.** None. An untried fix: preserve nothing between the reset and `StartImport`, which discards those blocks anyway.

**Test.** `tests/reproductions/snapshots/resync_waits_for_unreserved_snapshot_space.py` is expected to fail.
