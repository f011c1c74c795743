# Contended API requests lose their TLS connection

Status: fixed

Found by a model that tested the fixes for [late commands](../late-commands.md). No release has the bug.

**Symptom.** With 48 clients that created and deleted attachments of one volume through an API that listens beyond loopback, 15% to 20% of the requests
ended with OpenSSL's `record too small`.

**Cause.** Each attempt to commit probes the client with an empty TLS record. OpenSSL accepts 32 in a row.

**Fix.** After every 16 probes, the controller sends the next byte of the response's constant `HTTP/1.1 `, which resets the client's count.

**Cost.** A request that has used 160 probes fails with status 503, and must be repeated.

**Test.** `test_probes_of_contended_requests_break_no_connection`.
