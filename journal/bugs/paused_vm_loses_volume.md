# A VM that did not unplug its disk loses its volume

Status: open

Found by the models that built and checked walbd, and recorded in its manual or journal.

**Symptom.** A paused VM whose vhost-user socket stays closed for 3 s, or an NBD VM that removes a second disk
of a disconnected volume, counts as having unplugged it. The volume becomes free without an operator's
command. The VM gets it back only if nothing else has written it.

**Cause.** Neither protocol has a message for an unplug, so the gateway infers one from a closed connection.

**Fix.** Three fixes were [rejected](../vm-identity.md).

**Test.** `tests/reproductions/vm/paused_vm_loses_volume.py`, which is expected to fail. The result depends on
timing, so a pass does not fail the suite.
