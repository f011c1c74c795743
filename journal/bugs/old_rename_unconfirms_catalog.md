# A rename by release 0.4 made the catalog unconfirmed

Status: fixed

**Found by** a model that tested the store. No release had the bug.

**Symptom.** During the rolling upgrade from release 0.4, a volume was created, and then renamed by a command of release 0.4. After the next restart of etcd, the catalog
was unconfirmed although nothing was lost. While any node was down, attaches and creations were refused.

**Cause.** A store [checks its latest creations](../names-and-ids.md) by name when its watch breaks, unless an epoch has begun since. A rename by release 0.4 opens no epoch.

**Fix.** A store keeps a creation only from format version 5 on, which refuses release 0.4.

**Cost.** As in release 0.4, no store notices a restore that loses only creations from before the format upgrade. The leader's survey still reserves their names.

**Test.** `CreationWitnessTest`.
