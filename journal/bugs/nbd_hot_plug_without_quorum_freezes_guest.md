# The hot plug of an NBD disk without a quorum freezes the guest

Status: open

Found by a model that tested virtual machines.

**Trigger.** A hot plug of an NBD disk, or the start of a `blockcopy`, while that volume has no quorum.

**Symptom.** Pause two nodes, and add the NBD disk to a running Linux guest. Run `echo` in the guest. Expected: the plug fails after a few
seconds, or only the new disk's requests wait, as on vhost-user. Observed: the guest does not answer for the 50 s of the test, although the
command uses no disk.

**Cause.** QEMU opens the disk with its global lock held. `src/gateway/nbd/negotiation.cc` restarts the timeout for as long as the attach
waits, and the attach has no deadline.

**Related.** By reading, a gateway that is cut off from the stores has the same effect.

**Attempts.** None. An untried fix: refuse the first open of a VM's disk after a few seconds without a quorum. A reconnect may keep waiting.

**Test.** `tests/reproductions/vm/nbd_hot_plug_without_quorum_freezes_guest.py` is expected to fail.
