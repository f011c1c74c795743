# A gateway restart refused a read-only disk that had never attached

Status: fixed

Found by a model that tested recent fixes of handovers and VM tracking, before any release had it.

**Symptom.** A gateway that had served no VM restarted before a guest started its read-only vhost-user disk. The disk was then refused with
"has had a writer since".

**Cause.** The gateway never saved an empty list of VMs. Its next process took the missing file for a lost list, and assumed that the disk
had attached.

**Fix.** The handshake of any vhost-user device creates the list. Trusting a device without completed requests was rejected, because a
guest that resets its device keeps its caches.

**Test.** `tests/cluster/test_unstarted_read_only_disk.py`.
