# An NBD migration that completes while etcd is down freezes the guest's writes

Status: fixed

Found by a model that tested clients.

**Symptom.** etcd fails after the destination has started. The migration completes and the source's QEMU exits. The guest's writes
then wait until etcd returns, and `takeover` needs etcd too. A running vhost-user VM is not affected.

**Cause.** The destination's first write waits for the end of the source's attachment. `ExportRouter::EndAttachment` looks the
layout up in etcd, because its cached copy went with the session's route.

**Fix.** The gateway keeps the layout of a VM's last attach in memory, and releases with it while etcd is unreachable.

**Test.** `tests/cluster/test_migration_without_etcd.py`.
