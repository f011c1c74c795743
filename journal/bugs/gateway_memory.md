# A gateway without a quorum ran out of memory

Status: fixed

Found by a model that stress-tested release 0.1 (`earlier/gateway_memory`).

**Symptom.** With two nodes paused, 200 volumes with deep queues of 1 MiB writes took 7 GB. Under a limit of 2 GiB the
gateway aborted with `bad_alloc`, and every disk of its host stopped.

**Cause.** The only limit was 64 MiB for each connection.

**Fix.** `MemoryBudget` gives each session a reserve and all of them one pool ([the limits](../../docs/nbd.md#memory)). Both front ends
reserve a request's memory before they allocate its payload, and unsent replies count too.

| Option | Outcome |
|---|---|
| One pool, for which requests wait | Volumes without a quorum hold all of it, and every other volume hangs. |
| A pool, and always one request for each volume | A request has up to 32 MiB, so 200 volumes still take 6 GiB. |
| A pool, and always one small part of a request for each connection | Chosen. No connection waits for another, so no thread has to wake another. |

A split request runs alone on its connection. That keeps an NBD reply contiguous, and keeps a new vhost-user request from overtaking a resubmitted one.
A write that waits for a [TLS probe](../nbd-reconnect.md) is not split: libnbd stops sending when the probe arrives, until it has a reply.

The writer also copies the entries of a write over 4 MiB. An entry that it kept for a lagging replica pinned the whole request.

**Result.** Peak resident memory of the gateway, with 200 volumes under a limit of 2 GiB:

| Load | MiB |
|---|--:|
| 1 MiB writes, no quorum | 573 |
| 32 MiB writes, no quorum | 483 |
| 32 MiB reads whose replies nobody reads | 333 |

**Cost.** While the pool is used up, a volume has at most 2 MiB in flight. The sizing rule gains 3 MiB for each busy volume.

**Tests.** `test_gateway_without_a_quorum_survives_under_a_memory_limit` in `test_memory_limits.py`, `MemoryBudgetTest`, `SplitRequestTest` and
`VhostUserRequestTest.RequestBeyondTheMemoryBudgetWaitsAndIsSplitButNotOvertaken`.
