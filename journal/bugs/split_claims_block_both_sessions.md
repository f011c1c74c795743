# Two sessions each held some replicas, and neither could commit

Status: fixed

The simulator found it, at seed 3834 after an unrelated change had reshuffled the runs. It was not shown on real processes.
Two nodes restarted under a connected client. A session that released an exited VM claimed both first. One of them lagged, and the
other had a damaged uncommitted entry, so its epoch could not commit without the third replica, which the client still held.

**Cause.** After a timeout of its epoch start, a session attached again without releasing its claims.

**Fix.** A session that has never committed releases its claims for over 1.5 s after such a timeout, if another session holds a member.

**Test.** `SplitClaimsTest.NewSessionThatCannotCommitReleasesItsClaims`.
