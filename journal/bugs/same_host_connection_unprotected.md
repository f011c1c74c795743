# A same-host store connection is unprotected by default

Status: fixed

Found by the models that built and checked walbd, and recorded in its manual or journal.

**Symptom.** A local user who takes a stopped store's port can relay a handshake and use the connection. A
process that forwards a same-host connection sees everything after the handshake in plaintext, and could alter
it. The test shows only the plaintext.

**Cause.** Same-host connections [leave TLS after the handshake](../tls-data-path.md), for speed.

**Fix.** `encrypt_local` is true by default, also in a new `dev` cluster. The [earlier measurement](../tls-data-path.md) gives the cost: 2.8 µs
a write in the gateway and 1.4 µs in each node, and 44% of the rate of 1 MiB writes. A `dev` cluster of an earlier release lacks
the key in its processes' files, so it is encrypted too. The benchmarks pass the setting explicitly.

**Test.** `test_same_host_store_connection_is_encrypted_by_default` in `test_process_environment.py`.
