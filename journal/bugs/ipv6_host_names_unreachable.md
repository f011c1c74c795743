# Nodes that are issued by host name do not listen on IPv6

Status: fixed

Found by a model that tested deployment and access control.

**Symptom.** Nodes whose host names have only IPv6 addresses are unreachable. Every store shows "Connection
refused".

**Cause.** `GetListenHost` writes `0.0.0.0` for any name.

**Fix.** `cluster issue` writes `[::]`, which accepts both families, and only IPv4 on a kernel without IPv6. An existing
configuration keeps its `listen` address.

**Test.** `test_node_that_is_issued_by_host_name_listens_on_both_families` in `test_process_environment.py`.
