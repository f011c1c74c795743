# A VM had no ownership record after the switch, so a second VM could write

Status: fixed

Found by a model that tested the store.

**Symptom.** After the switch from 0.1, one store [stays at version 1](full_file_system_at_switch.md) and another member is down. A VM starts and
writes, but `volume info` shows no attachment, even after the node has returned. After a gateway restart a second VM attaches and writes. With the
gateway down, `volume delete` needs no `--force`.

**Cause.** `OwnershipProposer::DecideFromPromises` creates a record only if a quorum of the promises can save one, and otherwise attaches as before
the switch. A store's own switch starts a new epoch, but the return of a store that switched while it was away did not.

**Fix.** A writable VM's first attach waits while some of the promising stores have switched, but not a quorum. The gateway logs why. A session that
already serves a VM starts a new epoch as soon as a quorum can save its record.

**Rejected.** Proposing the record without such a quorum. It cannot commit, and every later session would adopt it and wait too, even a reader's. Making a
running VM wait as well would stop its disk if etcd failed between the switches of two stores.

**Cost.** In that state a VM cannot start, or [reconnect with a record](recorded_vm_waits_for_unswitched_store.md), until the node returns or the store has space. [A later fix](unrecorded_vm_reads_other_writer.md) extends
the wait to plain writers, and to a volume none of whose reachable stores has switched.

The finder's script now stops at the start of its NBD VM, which waits. The first test returns the node at that point.

**Tests.** `test_unrecorded_vm_after_switch.py` and `test_unrecorded_running_vm.py` in `tests/cluster`.
