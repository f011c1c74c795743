# Writes over TLS exceed the gateway's memory limit

Status: open

Found by a model that tested the system at its limits.

**Trigger.** Many NBD connections over TLS to one volume, with large writes. A lost quorum only keeps the requests in memory together.

**Symptom.** Open 96 TLS connections, stop two nodes, and send one write of 32 MiB on each. Expected: the gateway stays below its default
`memory_limit` of 1 GiB. It has 212 MiB in the script's control, where each connection has written before. Observed: 3,116 MiB. By reading,
256 connections take 8 GiB, for each volume. An out-of-memory kill then affects all clients of the host.

**Cause.** A new connection sets `is_probe_needed_` on all older ones. Their next write may not be split (`src/gateway/nbd/connection.cc`),
and `ReserveMemory` charges the "minimum part", which is then the whole write, without a check (`src/gateway/export_connection.cc`).

**Attempts.** None. An untried fix: let such a write wait for memory, with one forced charge for each gateway or volume.

**Test.** `tests/reproductions/limits/tls_writes_exceed_gateway_memory.py` is expected to fail. It uses 64 connections.
