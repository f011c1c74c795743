# A hung disk is never replaced

Status: fixed

Found by a model that tested release 0.1 or read its code.

**Symptom.** A disk whose I/O hangs is not replaced, and `safe-to-stop` of another node still exits 0. The
store stays `up`, and a drain of it never ends. After an approved stop of a second node, writes wait.

**Cause.** The store still answers surveys, and an idle volume's replica on it is not behind. Nothing reports
the age of a store's oldest device request.

**Fix.** A store tracks the age of its oldest read, write or sync. From 15 s on, its status reply names the fault, and a survey
counts the store as unreachable. `safe-to-stop`, drains, placement and replacement then treat it like a node that is down.
Failing the store was rejected: a brief stall of storage that several nodes share would then need a restart of each.

**Cost.** A disk is found hung only once it has a request. Below format version 2, replies cannot carry the fault.

**Tests.** `FaultyDeviceTest.HungDeviceIsReportedAndReplaced` and `DeviceThatRecoversKeepsItsReplicaWithoutARestart`.
