# An attach waits for a controller after two stores have changed their addresses

Status: open

Found by a model that tested the store.

**Symptom.** Two nodes with two disks each restart with the disks' paths swapped, as when the kernel numbers NVMe drives in another order.
Each store then answers at its neighbor's port. While no controller runs, attaches and the requests of attached clients wait, although
etcd and all three replicas answer. The volume's health is `ok`, with three current replicas. A controller ends the wait within seconds.

**Cause.** A writer uses the addresses in the layout, and only the controller rewrites them (`PlanAddressUpdate`). `status` takes the
addresses from the node records instead.

**Fix.** None was tried. A gateway cannot simply resolve the addresses too, because `node adopt` fences a store's old holder by the
address in the layout.

**Test.** `tests/cluster/test_swapped_devices.py` has the expected failure.
