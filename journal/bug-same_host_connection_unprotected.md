# A same-host store connection is unprotected by default

Status: open

Found by the models that built and checked walbd, and recorded in its manual or journal.

**Symptom.** A local user who takes a stopped store's port can relay a handshake and use the connection. A
process that forwards a same-host connection sees everything after the handshake in plaintext, and could alter
it. The test shows only the plaintext.

**Cause.** Same-host connections [leave TLS after the handshake](tls-data-path.md), for speed.

**Fix.** No fix has been tried yet.

**Test.** `tests/reproductions/field/same_host_connection_unprotected.py`, which is expected to fail.
