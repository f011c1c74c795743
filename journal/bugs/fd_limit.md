# Clients use up the descriptors that store connections need

Status: fixed

Found by a model that tested release 0.1 or read its code.

**Symptom.** A gateway at its descriptor limit cannot reconnect to restarted nodes. After a rolling restart
the volumes have no quorum, until clients close their connections.

**Cause.** The gateway accepts clients up to the limit, and reserves no descriptor.

**Fix.** No listener accepts a connection into the highest quarter of the descriptor numbers. The cost: clients wait earlier. A VM's
other descriptors, such as its queues' events, may still come from that reserve.

**Test.** `test_idle_clients_leave_descriptors_for_store_connections` in `test_process_environment.py`.
