# Nodes that are issued by host name do not listen on IPv6

Status: open

Found by a model that tested deployment and access control.

**Symptom.** Nodes whose host names have only IPv6 addresses are unreachable. Every store shows "Connection
refused".

**Cause.** `GetListenHost` writes `0.0.0.0` for any name.

**Fix.** No fix has been tried yet. One option: listen on both families.

**Test.** `tests/reproductions/field/ipv6_host_names_unreachable.py`, which is expected to fail.
