# A resync times out on its own queue

Status: fixed

Found by a model that tested release 0.1 or read its code.

**Symptom.** A resync over a link below about 11 MiB/s times out and repeats its reads. The resync takes
several times as long as its data needs, or does not end.

**Cause.** It keeps 32 MiB of reads in flight, and each one's timeout includes its time in that queue.

**Fix.** The timeout of a resync's or repair's request counts from the last payload bytes that its connection
received, for up to two minutes. That covers links down to about 300 KiB/s.

**Cost.** A resync stays with a slow source that keeps sending.

**Test.** `SlowLinkTest.ResyncTransfersEachBlockOnce`.
