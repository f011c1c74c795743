# A lost refusal completes a migration with missing pages

Status: fixed

Found by a model that tested the store, on release 0.4.0.

**Symptom.** The source's gateway died between refusing a migration for a lost dirty log and its reply. The relay repeated the request, which succeeded.

**Cause.** The refusal clears the lost log's flag, because it ends that migration.

**Fix.** The relay does not repeat a request that the gateway may have read, unless the VM has no vhost-user device.

**Cost.** A save whose call the gateway drops fails, and must be repeated.

**Test.** `test_migration_fails_if_the_reply_of_the_source_gateway_is_lost` in `tests/cluster/test_vm_migration_faults.py`.
