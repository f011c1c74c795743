# `safe-to-stop` relies on a store whose file system is full

Status: fixed

Found by a model that tested the operator's tools.

**Symptom.** One node's file system is full, and `status` warns that its writes wait for space. `safe-to-stop` approves another node. Once that
one has stopped, writes fill the full store's journal and then wait until the node returns.

**Cause.** The full store's replicas stay current while its journal has room. `FindStopBlockers` asks only `IsIntact`, which ignores the
store's `space_shortage`.

**Fix.** `safe-to-stop` does not rely on a replica whose store reports that writes wait for space. The full node itself may still be stopped.

**Test.** `test_safe_to_stop_does_not_rely_on_a_full_store`.
