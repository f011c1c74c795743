# Discarded voters proved a layout current

Status: fixed

**Found by** a model that tested the store.

**Symptom.** etcd was restored from before a forced recovery from a former member. One gateway reported the loss, and another served the discarded replicas.

**Cause.** After another gateway's report, the answers of all voters counted as proof. That holds only for a recovery from a voter.

**Fix.** Any other recovery gives the catalog epoch a new `hidden_recovery_id`. While a report has another id than etcd, no voters' answers count.

**Cost.** After such a restore, VMs that reconnect wait for the confirmation too.

**Test.** `SixNodeCatalogEpochTest.VotersProveNothingAfterALostRecoveryFromAFormerMember`.
