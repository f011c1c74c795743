# After a gateway restart, a full file system blocks reads

Status: open

Found by a model that tested the store.

**Symptom.** With one node down and one file system full, a new client cannot read. Reads work until the
gateway restarts, and then wait.

**Cause.** By reading: the full store refuses the uncommitted entries that precede the new epoch's start, so
the attach never commits.

**Fix.** No fix has been tried yet. One option: let those entries use the journal's reserve.

**Test.** `tests/reproductions/store/reads_hang_on_full_file_system.py`, which is expected to fail. The result
depends on timing, so a pass does not fail the suite.
