# An NBD migration that completes while etcd is down freezes the guest's writes

Status: open

Found by a model that tested clients.

**Symptom.** etcd fails after the destination has started. The migration completes and the source's QEMU exits. The guest's writes
then wait until etcd returns, and `takeover` needs etcd too. A running vhost-user VM is not affected.

**Cause.** The destination's first write waits for the end of the source's attachment. `ExportRouter::EndAttachment` looks the
layout up in etcd, because its cached copy went with the session's route.

**Fix.** No fix has been tried yet. One option: keep the last layout in the VM's entry, and release with it when etcd is
unreachable.

**Test.** `tests/cluster/test_migration_without_etcd.py`, which is expected to fail.
