# An exited VM stayed attached after an undone resize

Status: fixed

Found by the simulator (seed 3099769). [The fix for an undone resize](conflicting_layout_blocks_volume.md) caused it.

**Symptom.** A VM exits while its gateway has a resize that a restore of etcd then undoes. The volume stays attached to that VM, and refuses every client.

**Cause.** The session that ends the attachment stopped for the undone resize, and its stop counted as the release.

**Fix.** That session has no client, so it waits for the controller's next layout, as before.

**Test.** `LayoutForkTest.ReleaseUnderAnUndoneResizeIsNotReportedAsDone`.
