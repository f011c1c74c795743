# Stores disconnect a correct gateway under heavy reads

Status: fixed

Found by a model that tested overload.

**Symptom.** Stores disconnect a confined gateway when over 32 volumes read large requests at once. The stores
log "leaves more than 512 MiB unread". Other volumes on those connections lose replicas and attach again. No
request fails.

**Cause.** Each volume may have 16 MiB of reads outstanding at each replica, and nothing bounds a gateway's
total.

**Fix.** A store declines a confined gateway's reads while its unread replies and its reads in progress, on all of its
connections, exceed 256 MiB. The gateway tries another replica, or the same one later. The limit of 512 MiB is unchanged.

**Test.** `ConfinedGatewayTest.ReadsOfManyVolumesOverASlowLinkCloseNoConnection`.
