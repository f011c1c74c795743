# A full log pipe freezes a gateway

Status: open

Found by a model that tested release 0.1 or read its code.

**Symptom.** A gateway stops serving while its log pipe is full. I/O stops at the next message, and resumes
when the pipe is drained.

**Cause.** The threads that serve I/O write the log synchronously.

**Fix.** No fix has been tried yet.

**Test.** `tests/reproductions/stress/blocked_log.py`, which is expected to fail.
