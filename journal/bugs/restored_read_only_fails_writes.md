# A restored record's read-only setting fails a running VM's writes

Status: fixed

Found by a model that tested the operator's tools.

**Symptom.** A volume was read-only when etcd was backed up, and has since become writable. After the restore, its vhost-user VM reconnects,
as after a gateway restart, before a controller has rewritten the record. The guest's writes fail with an I/O error, also once the record is
writable again. `status` is `ok`.

**Cause.** `Export::AddHandle` marks the handle read-only from etcd's layout, before the attach has brought the replicas' newer one.
A handle that is read-only stays so.

**Fix.** A handle takes the volume's setting only after the attach. A vhost-user device no longer stays read-only because its handshake
offered that feature, if the guest has not negotiated it. A VM that starts in that interval gets a read-only disk, and is told so.

**Test.** `tests/cluster/test_restored_read_only_setting.py`.
