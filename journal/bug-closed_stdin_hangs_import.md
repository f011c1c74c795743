# An import from a closed stdin waited for good

Status: fixed

Found by a model that tested the operator's tools.

**Symptom.** `volume import NAME - --size 1M <&-` neither completed nor failed.

**Cause.** The event loop's own descriptor took the number 0, and the import polled it.

**Fix.** `main` opens `/dev/null` on each closed standard descriptor, in the mode that makes its use fail. So no socket or store file can take the
place of stdout or stderr either.

**Test.** `test_closed_stdin_fails_the_import` in `tests/cluster/test_import_from_offset.py`.
