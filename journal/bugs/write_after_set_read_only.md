# A volume was written after `set --read-only` had returned

Status: fixed

Found by a model that tested NBD.

**Symptom.** A paused gateway, or a standby session, acknowledged writes that its client sent after the command.

**Cause.** The gateway checked the setting only when a request arrived, against the layout that it knew then.

**Fix.** The writer sends no entry under a read-only layout, and ends a session that has pending writes. The first attempt checked
only at a new epoch. A change of settings keeps the epoch, so the writer still resent its entries when it reconnected. A read-only
layout now ends the epoch if writes are pending. The cost: such a client loses its connection and gets no `EPERM`.

**Test.** The two tests of `set --read-only` in `test_read_only_sessions.py`.
