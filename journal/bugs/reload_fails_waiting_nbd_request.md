# A reload fails a waiting NBD request

Status: open

Found by a model that tested virtual machines.

**Trigger.** A reload while a request has waited for 1 s, here for a quorum, and an NBD disk without `reconnect-delay`. An idle disk needs
two reloads in one outage.

**Symptom.** Pause two nodes, submit a write to one of two disks, reload the gateway twice, and resume the nodes. Expected: the requests
wait and complete, or the gateway postpones the restart. Observed: the waiting write fails with IOERR, and so does the next write of the
idle disk.

**Cause.** `src/gateway/gateway.cc` closes what has not drained after `kSaveTimeout`. It also destroys the `Resumer`, which holds the
connections of the previous reload until their volumes attach, without saving them.

**Related.** By reading, `src/gateway/nbd/resumer.cc` closes a saved connection after one failed `Open`, and does not retry.

**Attempts.** None. An untried fix: pass unanswered requests to the next executable, or abandon the reload. Save the connections that are
still being resumed.

**Test.** `tests/reproductions/vm/reload_fails_waiting_nbd_request.py` is expected to fail.
