# A rollback without a terminal needs no `--yes`

Status: fixed

Found by a model that tested the operator's tools.

**Symptom.** `walbd volume rollback db0 --snapshot monday </dev/null` discarded the writes since the snapshot without a confirmation.

**Cause.** The command took a missing terminal for a confirmation.

**Fix.** It needs `--yes`, like the other destructive commands.

**Cost.** Scripts that omitted the flag must add it.

**Test.** `test_rollback_without_a_terminal_needs_its_confirmation`.
