# `force-recover` with a restored record discards replicas that it does not name

Status: fixed

Found by a model that tested the operator's tools.

**Symptom.** etcd is restored from before all of a volume's replicas were moved, and a former member still has its copy. While the
present members are down, `status` advises `force-recover`, which succeeds without `--client-stopped` and does not mention them.
When the three intact replicas return they are discarded, and reads return the former member's data.

**Cause.** `PlanForcedRecovery` checks only the record's members for a quorum that does not answer. `delete` checks every store.

**Fix.** Both commands use `DescribeSilentQuorum`. If any two nodes do not answer, the plan names them, says that their replicas are
discarded too, and needs `--client-stopped`.

**Cost.** The flag is also needed if those nodes never had the volume. Nothing shows that while they are down.

**Test.** `test_recovery_from_outdated_record.py`.
