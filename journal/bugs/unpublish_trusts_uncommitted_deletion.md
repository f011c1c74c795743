# The API's list omits an attachment whose deletion has not committed

Status: fixed

Found by a model that read the code.

**Symptom.** The deletion of an attachment fails after it has reached one replica. The list of attachments then omits it, so the CSI driver's next `ControllerUnpublishVolume` skips the deletion and succeeds.
When that replica fails, the attachment returns, and its node can write. In the reverse case, `ControllerPublishVolume` returns an attachment whose deletion commits later.

**Cause.** The list showed the newest ownership record of any replica that answered, whether or not a quorum had it.

**Fix.** The API lists only the record of an epoch that a quorum has started, with no later promise. Otherwise it first commits an epoch, which adopts or replaces the undecided record.

**Cost.** A list during an attach waits for its end.

**Test.** `AttachmentTest.AttachmentThatACommittedStatusOmitsStaysDeleted`.
