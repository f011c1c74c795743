# A gateway never exits after SIGTERM

Status: fixed

Found by a model that tested overload.

**Symptom.** A gateway ignores SIGTERM if several VMs exited while their volumes had no quorum. The gateway
closes its listeners and keeps its name, so no replacement can start.

**Cause.** `Stop` waits until no route is left, and `VmTracker` adds one for each retry to end an attachment.
The retries of several VMs overlap.

**Fix.** `Stop` waits for routes only until the sessions that it closed have had their 10 s to drain. The saved list of VMs lets
the next gateway end the remaining attachments.

**Test.** `ExportTest.CloseExportsEndsAlthoughEndAttachmentIsRetried`.
