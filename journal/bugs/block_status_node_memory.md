# Block status requests took a gigabyte of each node

Status: fixed

**Found by** a model that tested the NBD server (`block_status_node_memory`).

**Symptom.** Two read-only connections with 1,024 `NBD_CMD_BLOCK_STATUS` requests each took three nodes from 45 MiB to 1.1 GiB.

**Cause.** The writer's and the replica's read windows counted an allocation query as one block, although its list can take 512 KiB.

**Fix.** Both count it as 128 blocks (`kAllocationReadCost`).

**Cost.** A volume has at most 32 queries in flight.

**Test.** `AllocationQueryTest.NodeBuildsFewListsAtOnce`.
