# Layout changes block deletions on a full file system

Status: open

Found by a model that tested the store.

**Trigger.** Full file systems, and many changes of layouts meanwhile: about 24 for each MiB of a shard's journal on 4 KiB sectors, so about
6,000 by default (extrapolated). A large layout needs fewer.

**Symptom.** Journals of 8 MiB on full ext4 file systems, with waiting writes. `volume set --iops` is repeated on an idle volume. A third
volume is deleted. Expected: the deletion completes and frees space. A change may be refused. Observed: about the 194th change times out.
`volume delete` then exits 1 with `no reply within 10000 ms`, and frees nothing.

**Cause.** `src/replica/layout_keeper.cc` journals each new layout without the test of `HasSpaceForAttach` that attaches, witnesses and
damage records make. The changes use the reserve, and `Journal::CanSubmit` then holds the deletion's batch.

**Related.** Not run: `CreateReplica` (`src/replica/replica_set.cc`) and the boot record of each restart have no such test either.

**Attempts.** None. An untried fix: refuse a layout or a creation with `kNoSpace` when `HasSpaceForAttach` is false, unless it belongs to a
deletion.

**Test.** `tests/reproductions/store/layout_changes_block_deletion_on_full_file_system.py` is expected to fail.
