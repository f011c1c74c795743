# A read hangs if each replica has another bad block in its range

Status: open

Found by a model that tested repair and recovery.

**Symptom.** A read hangs if each replica has a different unrepairable sector in its range. Each block has two
intact copies and can be read alone. Sixteen such reads of 1 MiB stop all reads of the volume.

**Cause.** `ReadDispatcher` drops a whole reply that has a damaged block, and retries without a limit.

**Fix.** No fix has been tried yet. One option: merge the intact blocks of the replies.

**Test.** `tests/reproductions/leads/read_hangs_on_distinct_bad_blocks.py`, which is expected to fail.
