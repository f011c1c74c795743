# A snapshot's reader ignores a change of the rate limit

Status: open

Found by a model that tested backups.

**Trigger.** Plain use: `volume set` while a backup reads a snapshot over NBD.

**Symptom.** Open `db0@snapshot:monday`, set `--bandwidth 1M`, wait 8 s and read. Open a second snapshot, remove the limit, wait 8 s and
read. Expected: both changes reach the readers. A new reader of a snapshot does have the volume's limit. Observed: the first reader
continues at over 100 MiB/s, and the second stays at 1.0 MiB/s. The volume's own client follows both changes. So a running backup can be
neither throttled nor released.

**Cause.** `src/writer/snapshot_volume.cc` asks for a new layout only after a failed read, and no replica sends layouts to a snapshot's
session. `src/gateway/export.cc` therefore keeps the settings of the attach.

**Related.** By reading, each snapshot's session has its own token buckets (`src/gateway/export.cc`), so N snapshots and their volume get N
+ 1 times the limit.

**Attempts.** None. An untried fix: return the layout's generation with snapshot reads and refresh when it has advanced, or refresh
periodically.

**Test.** `tests/reproductions/field/snapshot_reader_ignores_limit_change.py` is expected to fail.
