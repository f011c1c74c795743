# The restored record of a renamed volume was never rewritten

Status: fixed

**Found by** a model that tested backup and restore.

**Symptom.** `catalog rebuild` had renamed a volume, and etcd was then restored to a record with the old name. The volume was never repaired or changed again.

**Cause.** The controller refused to adopt a later layout with another name, and adoption precedes every other step.

**Fix.** `FetchNewerRecord` adopts it under the record's name, with the next generation.

**Cost.** None.

**Test.** `OutdatedRecordTest.RenamedLayoutIsAdoptedUnderTheNameOfTheRecord`.
