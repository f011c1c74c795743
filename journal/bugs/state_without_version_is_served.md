# A state without a version is served after another writer

Status: open

Found by a model in [the independent check](../promise-check.md#attachments), on QEMU 7.2 and 10.

**Symptom.** A guest is saved without the `dbus-vmstate` object, and another client then writes its volume. Two ways of loading that state break P7,
also if the new QEMU has the object:

| Front end | Load | The outdated guest |
|---|---|---|
| vhost-user | The monitor's `loadvm` or `snapshot-load`, in a QEMU whose booted guest has used the disk | Reads and writes |
| NBD | `-incoming`, without an unverified handover | Reads. Its writes are refused. |

With vhost-user, `-loadvm` and `-incoming` on the command line give such a guest no access.

**Cause.** By reading, QEMU calls no `Load` for a state without the object. In the first case the process is already a holder, and only its queues restart. In the second, the gateway
serves reads until `Load`, because QEMU itself reads an NBD disk before that call.

**Why it is open.** It was found after the code freeze of release 0.4, and no fix was tried.

**What to do.** Run `walbd domain enable-vmstate` before saving a guest or taking an internal snapshot. Load an earlier state only if nothing has written its volumes since.

**Tests.** `test_snapshot_without_a_version_is_refused_after_another_writer` and `test_restored_guest_without_a_version_does_not_read_after_another_writer`
in `tests/cluster/test_vm_unchecked_states.py`, which are expected to fail.
