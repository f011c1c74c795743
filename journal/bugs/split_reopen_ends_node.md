# A slow reopening for a split ended the node

Status: fixed

Found by a model that tested the store.

**Symptom.** A store that took over 2 s to reopen for its shards logged that it was held by its own node, and the node exited.

**Cause.** The reopening claims the store with a higher boot count. The node's agent kept the earlier claim, and took the new one for another holder's. Otherwise its first publication conflicted, which kept the store offline for a second.

**Fix.** The coordinator withdraws a store from the agent while it reopens.

**Test.** `ShardTest.StoreThatReopensSlowlyForItsSplitKeepsItsClaim`.
