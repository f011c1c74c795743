# A reload hands a volume to another gateway

Status: open

Found by a model that tested clients' histories under faults.

**Trigger.** Plain use: `systemctl reload` while a client of another gateway retries its refused connect.

**Symptom.** A plain NBD client writes through gateway0, and never closes. Another retries through gateway1. gateway0 gets SIGUSR2.
Expected: the second client stays refused, and the first keeps its connection. Observed: the second client is admitted and writes, and the
first one's connection is closed in the middle of its work.

**Cause.** The old process detaches the volume before its `execve`, and a replica then reserves nothing (`src/replica/replica.cc`).
`Resumer` only detects the other session afterwards (`src/gateway/nbd/resumer.cc`). `journal/gateway-restart.md` mentions it, and the manual
does not.

**Related.** TCP resets of gateway0's store connections for 50 ms have the same effect. `PromiseHandler::OnWriterDisconnected`
(`src/replica/promise_handler.cc`) releases the claim at once.

**Attempts.** None. An untried fix: call `ReserveForLastSession` after a lost connection, and after a detach that announces a restart. The
next process already presents the ended session's id.

**Test.** `tests/reproductions/history/reload_hands_volume_to_other_gateway.py` is expected to fail.
