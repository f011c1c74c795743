# A gateway restart forgets an unplug

Status: open

Found by a model that tested durability.

**Symptom.** A disk that is unplugged while etcd is down stays attached if the gateway then restarts. The
volume stays attached to a VM that has no such disk, and the next VM waits.

**Cause.** The pending unplug is only in memory, so the next gateway loads a live attachment from the list.

**Fix.** No fix has been tried yet. One option: save the unplug before the release.

**Test.** `tests/reproductions/durability/restart_forgets_pending_unplug.py`, which is expected to fail.
