# A reload closes the reader of a renamed volume's snapshot

Status: open

Found by a model that tested the fixes of names and ids. Release 0.4.0 has it too.

**Symptom.** A client connects to a snapshot's URI, the volume is renamed, and the gateway is reloaded. The gateway logs `closing an NBD
connection after the restart: volume db does not exist`, and the next read fails. No data is lost.

**Cause.** `Resumer::OpenAndServe` opens the saved export name, and uses `SavedSession::volume_id` only for a comparison.

**Attempts.** None. An untried fix: open the volume by that id.

**Test.** `tests/reproductions/snapshots/reload_closes_renamed_snapshot_reader.py` is expected to fail.
