# A discard after a snapshot halts its shard

Status: fixed

Found by a model that tested the system at its limits.

**Trigger.** Plain use: a discard (`fstrim`, `mkfs`) of partly written extents of a volume that has a snapshot, beside a busy volume of the
same shard, on a disk that copies 750 MiB in more time than the shard's journal takes to fill.

**Symptom.** Three nodes with default journals, on disks that read 100 MiB/s. 1 GiB of a volume is 69% written and gets a snapshot. A
neighbor writes 20,000 blocks/s. The volume gets one TRIM of 1 GiB. Expected: the neighbor slows down at most, as in the script's control,
in which writes make the stores preserve the same 700 MiB (longest stall 7 ms). Observed: the neighbor falls from 19,700 writes/s to 0 and
completes nothing for 3.4 to 3.6 s. The store logs `waits for admission to the journal, which is 87% unflushed`. By the code, each further
GiB of a discard repeats it.

**Cause.** A discard of up to 1 GiB is one entry, and admission limited only the charge before it. The shard's only flush round copied the whole
range before it freed any journal space. The same round loaded the checksum pages of small discards one at a time.

**Fix.** `DiscardPreparer` refuses a discard with a charge above 16 MiB until the flusher has copied its blocks, 4 to 64 MiB in each round. A block that
the open delta lacks has not changed since the delta began, so an early copy is correct even if the discard is never appended. The round of the discard then only adopts whole
extents. A write into the discard's range waits until the discard is flushed, because it would turn an adoption into a copy of 4 MiB. A round loads 32 checksum pages at a time.

| Rejected option | Why |
|---|---|
| The writer splits discards | Gateways of release 0.4 and replays would still send whole ones |
| The flusher spills the discard until it is preserved | A spilled entry loses its commit mark with the journal, so a crash would lower the stable seq |

**Cost.** The discard, and the volume's later writes, wait for the copy: 7 s for 700 MiB at 100 MiB/s. Before, they went on until the journal was full or the next discard came.
A write into the range of a large discard waits for one round, up to 100 ms.

The first version copied about 4 MiB in each round, so the wait grew with the neighbors' rounds. A model that tested the fix measured the volume's longest write during the same TRIM, on a disk
of 3,000 write IOPS that a neighbor saturates. Each figure is one run on a busy machine:

| Step | Neighbor at depth 128 | At depth 1,024 |
|---|--:|--:|
| None: the discard's round copies everything | 0.2 s | |
| 4 MiB | 11.8 s | 13.2 s |
| 50 ms, from 4 to 64 MiB | 7.1 s | |
| **As long as the wait since the last step, from 4 to 64 MiB** | 6.6 s | 7.3 s |

**What remains.** Small discards can still make a round copy 80 MiB for one volume. An entry that a new writer inherits is admitted unprepared, because the marker before it may be unable to commit without it.

**Test.** `RoundWorkTest.*`. Without the fix, the neighbor's highest latency in three of them is 1.6 to 2.5 s, against a limit of 0.4 s. The reproduction's longest stall fell to 6 ms.
