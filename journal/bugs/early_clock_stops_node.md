# A node exits if its clock is behind

Status: fixed

Found by a model that tested release 0.1 or read its code.

**Symptom.** A node exits if its clock is before its certificate's start. A machine that boots with a wrong
clock does not join until the node is started again.

**Cause.** A certificate that is not yet valid is a fatal error at the start.

**Fix.** A server logs the reason and reads its certificate again each second. A stop signal ends the wait. A command
still fails at once.

**Test.** `test_node_waits_until_its_certificate_is_valid` in `tests/cluster/test_process_environment.py`. It dates the
certificate ahead, because libfaketime sometimes deadlocked a node whose clock it set back.
