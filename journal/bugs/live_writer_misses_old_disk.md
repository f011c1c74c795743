# A running VM read old data although its writer knew of the loss

Status: fixed

A model that tested histories found it.

## Symptom

While the gateway was paused, A was rolled back during an outage of etcd, and the controller's writer attached to A
and C. The gateway then logged "recovered to an earlier state", QEMU reconnected, and read the old content.

## Cause

1. `Replica::IsRolledBack` compared the promised epoch first, so any later promise hid the missing entries.
2. The writer that saw the loss stopped. The client's next session knew nothing of it.

## Fix

1. `AttachRequest` also names the last entry that was committed with this replica's acknowledgement. A replica that lacks it,
   or whose epochs show another entry in its place, is suspect whatever it has promised since.
2. Unless a forced recovery explains the loss, the writer logs an error, keeps its claims and holds the requests. After a forced
   recovery from the replica that has the writes, the volume has lost nothing. The VM
   [must be restarted](known19_recovery_readmits_vm.md) after any recovery.

Stopping with `kPermissionDenied` was rejected: only the ownership record makes a refusal last, and saving it would commit
an epoch on the log that lacks the writes.

## Cost

In this case the volume waits for an operator.

## Test

`DivergenceTest.R9LiveWriterCatchesARollbackAfterAnotherWritersEpoch`.
