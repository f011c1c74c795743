# A volume is not released 10 s after its last close

Status: fixed

Found by a model that tested NBD.

**Symptom.** A volume stays attached until a closed NBD connection's requests end, if another client came and
went meanwhile. Other gateways are refused although no client exists.

**Cause.** The second connection waits behind the first with its stream paused, so its close is not noticed
and the drain timer never starts.

**Fix.** A connection that has not started, or is paused at a limit, checks its socket every second.

**Test.** `test_volume_is_released_after_a_paused_connection_closes` in `test_nbd_sessions.py`.
