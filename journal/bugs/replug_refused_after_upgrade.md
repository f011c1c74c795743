# After an upgrade from 0.2, a migrated NBD VM cannot plug its disk again

Status: fixed

Found by a model that tested clients.

**Symptom.** A VM arrives by a migration and unplugs an NBD disk, on a gateway of 0.2. After that gateway's upgrade, the free volume is
refused to the VM under every export name, as to a migrated guest without a handover.

**Cause.** Release 0.2 removes an unplugged disk from its list of VMs. Without an entry, `MakeDisk` finds `-incoming` and the volume in
QEMU's command line, and takes the new disk for the incoming one.

**Fix.** An export name with a `+N` that the command line lacks is never the incoming disk. The refusal of the name without a number suggests one.

**Test.** `test_migrated_vm_plugs_its_disk_again` in `tests/cluster/test_mixed_release_vms.py`.
