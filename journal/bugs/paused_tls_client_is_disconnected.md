# A paused TLS client is disconnected

Status: open

Found by a model that tested the connectors.

**Trigger.** A client on another host that reads no reply for 60 s while more than a socket buffer is pending, as a suspended copy does. Its
host acknowledges every window probe.

**Symptom.** Send 16 reads of 1 MiB over TLS, and read the replies 70 s later. Expected: they complete, as on loopback TCP. Observed: the
gateway resets the connection after 60 s, releases the volume, and logs only "detached".

**Cause.** `TCP_USER_TIMEOUT` (`src/io/endpoint.cc`) is meant for a peer that has disappeared, but Linux also applies it to a zero window.

**Attempts.** None. An untried fix: close only if `TCP_INFO` shows unanswered probes or retransmissions. Log the cause.

**Test.** `tests/reproductions/connectors/paused_tls_client_is_disconnected.py` is expected to fail.
