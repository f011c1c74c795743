# A slow link counts as a silent one

Status: fixed

Found by a model that tested release 0.1 or read its code.

**Symptom.** A write never completes on a link that needs over 5 s for it. The connection closes before the
frame has arrived, and the write is sent again.

**Cause.** The silence timeout counts whole frames, and not received bytes.

**Fix.** A stream reports the arrival of part of a frame through `OnPartialReceive`, also across the relay from
a network thread, and the channel restarts its silence timeout.

**Test.** `SlowLinkTest.FrameThatOutlastsTheSilenceTimeoutArrives`.
