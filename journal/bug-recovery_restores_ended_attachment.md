# A recovery brings back an ended attachment or handover

Status: open

Found by the models that built and checked walbd, and recorded in its manual or journal.

**Symptom.** `force-recover` or an etcd restore can bring back an exited VM's attachment, or reopen a
handover. Other gateways are refused until an operator ends it again. The simulator met this with seeds
1855799, 2174271 and 2719621.

**Cause.** The ownership record is stored with the replicas, so it returns to the survivor's state.

**Fix.** No fix has been tried yet.

**Test.** `tests/reproductions/vm/recovery_restores_ended_attachment.py`, which is expected to fail.
