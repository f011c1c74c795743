# Unplugging a disk that never started keeps its attachment

Status: open

Found by a model that tested virtual machines.

**Symptom.** A vhost-user disk stays attached after an unplug if its queues have not run since a gateway
restart. The volume stays attached until the character device is removed or the VM exits.

**Cause.** `PollUnplug` requires a queue that has stopped on this connection.

**Fix.** No fix has been tried yet. One option: drop that condition for a VM that has the attachment.

**Test.** `tests/reproductions/vm/unplug_after_restart_keeps_attachment.py`, which is expected to fail.
