# An export to a closed stdout exited with 0

Status: fixed

Found by a model that tested [the previous fix](closed_stdin_hangs_import.md), which caused it.

**Symptom.** `volume export NAME /dev/stdout >&-` printed "Exported", with no image anywhere.

**Cause.** `/dev/null` had taken the place of the closed descriptor, and `/dev/stdout` opened it again for writing.

**Fix.** A directory takes its place, which cannot be opened for writing.

**Test.** `test_export_to_a_closed_stdout_fails` in `tests/cluster/test_import_from_offset.py`.
