# An import from a closed stdin waited for good

Status: fixed

Found by a model that tested the operator's tools.

**Symptom.** `volume import NAME - --size 1M <&-` neither completed nor failed.

**Cause.** The event loop's own descriptor took the number 0, and the import polled it.

**Fix.** `main` fills each closed standard descriptor with one whose use fails. No socket or store file can take the
place of stdout or stderr either. The first attempt used `/dev/null` for those too, and [let an export succeed](export_to_closed_stdout_succeeds.md).

**Test.** `test_closed_stdin_fails_the_import` in `tests/cluster/test_import_from_offset.py`.
