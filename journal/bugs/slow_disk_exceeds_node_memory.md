# A stalled disk exceeds the node's memory budget

Status: open

Found by a model that tested the system at its limits.

**Trigger.** One ordinary fault (a disk that stalls for seconds), and a store with more than about 570 replicas that are written meanwhile,
through several gateways.

**Symptom.** Three nodes with the default journal. 800 volumes on 10 gateways write 375 MiB/s in all. node0's disk takes 1 MiB/s for 12 s.
Expected: node0 stays within 2.25 GiB, and its replicas replay or resync later. Observed: node0's anonymous memory grows from 46 MiB to
2,955 and 3,162 MiB (without the trigger: 169 MiB), by up to 4 MiB a replica, while its peers use 120 MiB. By that rule a store with 4,096
replicas takes 16 GiB. With one gateway it was 943 MiB, because that gateway's own limit stops the sends.

**Cause.** Only the window of each replica bounds what a store buffers. `Throttle::GetWindowBlocks` (`src/store/throttle.cc`) gives each
1,024 blocks while nobody waits, and the smaller window travels only in a `Progress`, which a stalled journal does not send. What the
journal does not admit stays in `AppendQueue` (`src/replica/append_queue.cc`), whose limit is per replica.

**Related.** Spilled entries of volumes without a quorum stay in memory too, also up to 4 MiB each (by reading).

**Attempts.** None. An untried fix: give the queues of a store one budget, beyond which a replica drops entries and catches up by replay. Or
divide the window among the attached replicas.

**Test.** `tests/reproductions/limits/slow_disk_exceeds_node_memory.py` is expected to fail.
