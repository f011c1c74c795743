# A volume is not released 10 s after its last close

Status: open

Found by a model that tested NBD.

**Symptom.** A volume stays attached until a closed NBD connection's requests end, if another client came and
went meanwhile. Other gateways are refused although no client exists.

**Cause.** The second connection waits behind the first with its stream paused, so its close is not noticed
and the drain timer never starts.

**Fix.** No fix has been tried yet. One option: watch for the close of a paused stream.

**Test.** `tests/reproductions/nbd/volume_kept_after_last_close.py`, which is expected to fail.
