# A discard after a snapshot halts its shard

Status: open

Found by a model that tested the system at its limits.

**Trigger.** Plain use: a discard (`fstrim`, `mkfs`) of partly written extents of a volume that has a snapshot, beside a busy volume of the
same shard, on a disk that copies 750 MiB in more time than the shard's journal takes to fill.

**Symptom.** Three nodes with default journals, on disks that read 100 MiB/s. 1 GiB of a volume is 69% written and gets a snapshot. A
neighbor writes 20,000 blocks/s. The volume gets one TRIM of 1 GiB. Expected: the neighbor slows down at most, as in the script's control,
in which writes make the stores preserve the same 700 MiB (longest stall 7 ms). Observed: the neighbor falls from 19,700 writes/s to 0 and
completes nothing for 3.4 to 3.6 s. The store logs `waits for admission to the journal, which is 87% unflushed`. By the code, each further
GiB of a discard repeats it.

**Cause.** A discard of up to 1 GiB is one entry that costs the throttle one block, and `SnapshotState::TryAdmit`
(`src/store/snapshot_state.cc`) limits only the charge before it. `Flusher::RunRound` (`src/store/flusher.cc`) awaits `preserver.Run()`
before it flushes any replica, so `PreserveDiscard` (`src/store/snapshot_preserver.cc`) copies the whole range, 1 MiB at a time, while the
shard frees no journal space and reports no progress to the throttle.

**Related.** `FreeEmptyExtents` (`src/store/flush_execution.cc`) loads the checksum page of each discarded extent serially inside the round,
also without a charge.

**Attempts.** None. An untried fix: preserve a large discard over several rounds, or split discards by their charge, and charge the throttle
for the copies.

**Test.** `tests/reproductions/limits/trim_after_snapshot_halts_shard.py` is expected to fail. It uses a smaller discard, smaller journals
and slower disks.
