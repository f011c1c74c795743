# A disk that fails every read counts as healthy

Status: fixed

Found by a model that tested release 0.1 or read its code.

**Symptom.** A disk that fails every read stays `current`. Reads are served by the other replicas. The volume
has two readable copies, and is never repaired.

**Cause.** Each failure counts as one damaged block, which the repairer rewrites successfully. Nothing
concludes that the disk has failed.

**Fix.** After a read error, a store reads its superblocks every second until one is readable. After 15 s it reports a
fault, as for a [hung disk](hung_disk_maintenance.md).

**Tests.** `FaultyDeviceTest.UnreadableDeviceIsReportedAndReplaced` and `BadSectorsDoNotMakeTheDeviceUnreadable`.
