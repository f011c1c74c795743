# Each gateway thread kept its own freed memory

Status: fixed

Found by CI, where `test_gateway_without_a_quorum_survives_under_a_memory_limit[33554432]` failed once with an exited gateway.
The end of that gateway's log is lost. Without the limit, 1 of 16 runs grew by 515 MiB of address space, where the test allowed 512.

**Symptom.** Writes of 32 MiB to 16 volumes, one at a time, took a gateway with 16 threads to 354 MiB of resident memory. Its documented size is 304 MiB.

**Cause.** jemalloc gives each thread an arena, and keeps freed memory there for 10 s. The memory budget is for the process, so each thread
could hold its own peak. Each arena also maps address space in growing steps, here of up to 112 MiB, which count against `RLIMIT_DATA`.

**Fix.** One arena, whose mappings grow by 8 MiB or the allocation's size (`src/jemalloc_options.cc`). Growth in the failed test's load, in MiB:

| jemalloc | Runs | Resident | Address space | |
|---|--:|--:|--:|---|
| Before | 16 | 249 to 336 | 354 to 515 | |
| A shared arena only for 8 MiB and more | 10 | 183 to 214 | 426 to 460 | Smaller buffers stay with their thread. |
| One arena | 10 | 184 to 212 | 347 to 474 | |
| One arena, limited steps | 12 | 184 to 213 | 345 to 438 | Chosen. |
| One arena, `retain:false` | 5 | 184 to 185 | 179 to 200 | Each hole splits a mapping, so a large node could reach `vm.max_map_count`. |

The first version aborted under `MALLOC_CONF=retain:false`, where the limit cannot be set. A model that tested it found that.
`test_process_starts_if_jemalloc_retains_no_mappings` covers it.

Address space still exceeds resident memory: a write of 32 MiB maps 48, and small buffers then fragment that range.

**The test changed too.** Its 512 MiB were below the documented size of 24 volumes with lagging replicas, 712 MiB, and applied to address space,
which the manual does not bound. It passed unchanged in its one run with the fix, but a lagging replica could use up the margin. It now asserts the 512 MiB
on the peak of all resident memory, which the old limit bounded only at about 610 MiB, and sets `RLIMIT_DATA` from the documented size.

**Cost.** Threads share one lock for allocations that miss their caches. In three alternating runs by [this method](../cost-of-fixes.md#method),
`hosts-closed` gave 118,900, 112,200 and 132,500 writes/s before the fix (cea6548), and 104,200, 106,100 and 121,700 with it (e34ac3f): 5 to 12% less.
The fix's first two runs failed `machine_idle`.

**Test.** `test_gateway_threads_reuse_each_others_freed_memory` in `test_memory_limits.py`.

**Review.** A model that tested the store found both tests too weak. With the request pool tripled, the old test of 1 MiB writes failed, and the new one
passed. It now also asserts the documented 328 MiB while there is no quorum (206 to 233 MiB measured), and fails with the pool doubled.
The test of threads passed in most runs without the fix, and exceeded its bound with the fix if a node was paused (373 MiB). It now waits
for the third replica, and disables jemalloc's decay: 368 to 459 MiB without the fix, and 102 to 143 MiB with it.
