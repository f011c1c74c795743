# A disk returned after another writer, if the gateway's list lacked it

Status: fixed

**Resolution.** A VM without a process file now gets only a volume whose record names it, or an unwritten one
([design](../guest-versions.md)). Tested by `test_fenced_vm_stays_fenced` in `tests/cluster/test_vm_gateway_state.py`,
`test_hot_plugged_read_only_disk_does_not_return_after_a_writer` in `tests/cluster/test_vm_gateway_state.py`,
`test_gateway_that_cannot_save_a_process_file_refuses_the_vm` in `tests/cluster/test_vm_gateway_state.py`. The rest of this file
describes the earlier design and its tests.

Found by reading. The manual listed these as limits of P7.

**Symptom.** A gateway had lost its list of VMs, or had replaced release 0.1, which keeps none. A disconnected disk then attached like a new
one after another client had written: an NBD disk that was idle throughout the upgrade, a read-only disk, or the disk of a fenced VM
that 32 later ones had evicted from the record. With the list intact, that eviction is harmless.

**Cause.** Only the list showed that the VM had attached before.

**Fix.** The list records the start time of the gateway that created it. A QEMU that is older, and whose command line names the volume,
must have attached it earlier. Its writable NBD disk or read-only disk attaches only if the record names that VM or has never had a writer.
The same holds for every NBD disk of such a QEMU whose name has no `+N`, because it may have been hot-plugged earlier.

**Cost.** After a loss of the list, a read-only VM of a volume that was ever written must restart. A QEMU that is older than the list, as after an upgrade
from 0.1, needs a `+N` name to hot-plug an NBD disk of a volume whose record has had a writer.

**What remains.** The gateway has no evidence in these cases, since an NBD reconnect has the same bytes as a first connection:

- The disk has a `+N` name or is a hot-plugged read-only vhost-user disk, or `/proc` hides the VM. Refusing those too would leave an older
  QEMU no way to hot-plug the disk. A hidden process has no visible age, so it would be refused for good.
- The list exists, but the gateway restarted while it could not save it. Only read-only disks and waiting destinations return that way.
  Refusing them while the list is unsaved would let a full state disk stop every incoming migration and read-only VM.
- A VM without a volume id reaches a later volume of the same name that has never been written.
- Another client writes while the cluster still has format version 1, which records no writer.
- A handover's destination opens a volume that has had no epoch since the switch from 0.1, so there is no record to register it in. If its gateway then loses the list,
  it can attach after another writer. `walbd_sim --seed 3222706` shows that at commit e24e051, and passes if that VM's gateway remembers it. It was not run on real processes.

**Test.** `tests/cluster/test_vm_lost_list.py`, whose expected failure `test_numbered_read_only_disk_does_not_return_after_a_writer`
shows a disk with a `+N` name, and
`test_vm_that_is_disconnected_at_the_switch_does_not_return_after_another` in `tests/cluster/test_upgrade.py`.
