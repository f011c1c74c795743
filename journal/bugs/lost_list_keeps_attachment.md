# An attachment outlives its VM if the gateway cannot recognize it

Status: open

Found by the models that built and checked walbd, and recorded in its manual or journal.

**Symptom.** An exited VM stays attached if the gateway's list of VMs was lost, or the host's machine id or
network cards changed. VMs on other gateways wait for the volume.

**Cause.** The gateway ends only the attachments in its list, and cannot tell a changed host from a clone of
one that still runs.

**Fix.** No fix has been tried yet. For a lost list, the gateway would have to ask the replicas of all of its volumes for records that name it, and
check each process. For a changed host, it needs proof that the earlier host is off, which only the operator has. A wrong guess admits a second VM.

**Test.** `tests/reproductions/vm/lost_list_keeps_attachment.py`, which is expected to fail.
