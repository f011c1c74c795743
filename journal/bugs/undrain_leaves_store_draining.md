# `node undrain` left a store draining

Status: fixed

Found by a model that tested the operator's tools.

**Symptom.** After `node drain --store`, `node undrain NODE` printed `No longer draining`, and the store kept draining.

**Cause.** The command deleted only the node's key. `node remove` left the stores' keys too.

**Fix.** Both delete the keys of the node's stores.

**Test.** The last steps of the test of a store's drain in `test_placement_by_use.py`.
