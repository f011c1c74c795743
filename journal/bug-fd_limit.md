# Clients use up the descriptors that store connections need

Status: open

Found by a model that tested release 0.1 or read its code.

**Symptom.** A gateway at its descriptor limit cannot reconnect to restarted nodes. After a rolling restart
the volumes have no quorum, until clients close their connections.

**Cause.** The gateway accepts clients up to the limit, and reserves no descriptor.

**Fix.** No fix has been tried yet.

**Test.** `tests/reproductions/stress/fd_limit.py`, which is expected to fail.
