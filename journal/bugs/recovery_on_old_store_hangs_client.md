# A client waits for good after a recovery whose survivor runs release 0.1

Status: fixed

The bug needed a running cluster or a serving store below format version 3, which [no longer exist](../rolling-upgrade-floor.md).
The code and the tests that this file names were deleted with them.

Found by a model that read the code.

**Symptom.** A gateway of this release has a client while `force-recover` loses one of its writes, and the survivor runs 0.1. The client's
requests and the resyncs wait for good. The gateway logs that a disk was rolled back, and advises `force-recover`.

**Cause.** A writer that misses acknowledged writes waits until it sees a forced recovery. It knew one by a jump of the epochs, which a store of 0.1
does not make, or by a generation that follows the clock, which needs format version 3.

**Fix.** On stores of format version 1, the writer also knows a recovery by its layout. That keeps at most one member of the writer's last
epoch, and its generation is 1 higher (the command of 0.1) or at least 1,000. Ordinary replacements of two members take several generations.

**What remains.** The command of 0.1 goes unrecognized if the writer has also missed another layout change. A model that tested the operator's
tools showed it with a gateway that was paused during the recovery and a `volume set`. The session ends 10 s after its last client has
disconnected, and a client that connects earlier waits too. No fix has been tried for that. Its layout then looks like the result of ordinary replacements,
and a writer that took those for a recovery would [hide a rollback](live_writer_misses_old_disk.md).

**Test.** `tests/cluster/test_recovery_without_epoch_jump.py`, in which that case is expected to fail.
