# One hung disk kept a node from starting

Status: fixed

Found by a model that tested the store.

**Symptom.** A node with several stores logged nothing and served none of them while one disk hung.

**Cause.** The first blocking `open` of each store ran on the main thread, before the later stores existed.

**Fix.** It runs on the store's own thread. The other stores serve after the coordinator has waited 60 s for the hung one.

**Test.** `test_node_that_starts_beside_a_hung_disk_starts_its_other_stores`.
