# One waiting read slows every later one

Status: open

Found by a model that tested the clients' histories under faults.

**Symptom.** While one read waits for a damaged block, the volume's later reads cost ever more time and
memory. After 40 s a read cost 6 to 15 times the gateway's processor time, and each kept about 300 bytes.

**Cause.** `ReadDispatcher` removes completed reads only from the front of its queue, and scans all of them.

**Fix.** No fix has been tried yet. One option: move a read that waits long into a separate map.

**Test.** `tests/reproductions/history/waiting_read_slows_gateway.py`, which is expected to fail. The result
depends on timing, so a pass does not fail the suite.
