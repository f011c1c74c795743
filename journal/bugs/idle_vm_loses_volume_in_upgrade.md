# An NBD VM that is idle across the switch from 0.1 can lose its volume

Status: fixed

The bug needed a running cluster or a serving store below format version 3, which [no longer exist](../rolling-upgrade-floor.md).
The code and the tests that this file names were deleted with them.

Found by reading, and shown by a model that tested clients. The manual listed it as a limit of P7.

**Symptom.** An NBD VM has sent no request since its gateway restarted for the upgrade from 0.1. After the switch, another client opens the volume
and writes, with no operator's command. The running VM's next request is then [refused for good](known7_lost_list_readmits_vm.md).
If the guest has read its disk since the switch, the other client is refused instead.

**Cause.** Format version 1 has no ownership record, and a gateway creates one only for a connected VM. QEMU's NBD client reconnects only when it has a
request. So the stores see a free volume.

**Fix.** None has been tried. Release 0.1 keeps no list of VMs, so nothing in the cluster distinguishes this volume from one whose VM has exited.
Refusing every volume without a record would take an operator's command for each. A gateway could search `/proc` for QEMUs that name a volume, and
record them before the switch. That is a new mechanism, and misses hot-plugged disks and hidden processes.

**Test.** `tests/cluster/test_idle_vm_after_upgrade.py`. Its trigger is expected to fail.
