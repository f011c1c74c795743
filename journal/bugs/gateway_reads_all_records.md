# A confined gateway's certificate reads every volume's record

Status: open

Found by the models that built and checked walbd, and recorded in its manual or journal.

**Symptom.** With a confined gateway's certificate, `etcdctl` lists the names, sizes, members and grants of all volumes. walbd's own commands and
its NBD list hide the others, and the stores refuse their data.

**Cause.** A gateway looks volumes up by name and lists them by prefix, so its etcd user may read the whole catalog.

**Fix.** None has been tried. A permission for each grant would make every `volume attach` a change of etcd's roles, which
[invalidates all requests in flight](../tls-authentication.md), and is not atomic with the grant. etcd would also refuse the prefix reads of release 0.2's gateways.

**Test.** `tests/reproductions/field/gateway_reads_all_records.py`, which is expected to fail.
