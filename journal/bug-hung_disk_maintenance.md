# A hung disk is never replaced

Status: open

Found by a model that tested release 0.1 or read its code.

**Symptom.** A disk whose I/O hangs is not replaced, and `safe-to-stop` of another node still exits 0. The
store stays `up`, and a drain of it never ends. After an approved stop of a second node, writes wait.

**Cause.** The store still answers surveys, and an idle volume's replica on it is not behind. Nothing reports
the age of a store's oldest device request.

**Fix.** No fix has been tried yet.

**Test.** `tests/reproductions/store/hung_disk_maintenance.py`, which is expected to fail.
