# A node exits if its clock is behind

Status: open

Found by a model that tested release 0.1 or read its code.

**Symptom.** A node exits if its clock is before its certificate's start. A machine that boots with a wrong
clock does not join until the node is started again.

**Cause.** A certificate that is not yet valid is a fatal error at the start.

**Fix.** No fix has been tried yet.

**Test.** `tests/reproductions/field/early_clock_stops_node.py`, which is expected to fail.
