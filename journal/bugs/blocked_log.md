# A full log pipe freezes a gateway

Status: fixed

Found by a model that tested release 0.1 or read its code.

**Symptom.** A gateway stops serving while its log pipe is full. I/O stops at the next message, and resumes
when the pipe is drained.

**Cause.** The threads that serve I/O write the log synchronously.

**Fix.** A message waits up to 100 ms for standard error. From then on messages are dropped at once, and counted, until it is
writable. A logging thread was rejected, because it would lose the last messages before a crash.

**Test.** `test_gateway_serves_while_its_log_pipe_is_full` in `test_process_environment.py`.
