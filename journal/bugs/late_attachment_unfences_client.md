# A late PUT recreates a deleted attachment

Status: fixed

Found by a model that tested the API and its connectors.

**Symptom.** A PUT of an attachment timed out on a paused controller, and ran after the attachment's DELETE. The fenced client reconnected and overwrote its
successor's write.

**Cause.** A controller ran a request of any age, and a change of the ownership record had no precondition.

**Fix.** `RunOwnershipCommand` reads the record's epoch, confirms that the client still waits, and commits only if the record has no later epoch. The grant
passes the same check in etcd ([late commands](../late-commands.md)).

**Cost.** One more round of probes for each attachment request of the API.

**Test.** `PausePointTest` (`PutAttachment_*`, `DeleteAttachment_*` and `DeleteGrantByForce_*`).
