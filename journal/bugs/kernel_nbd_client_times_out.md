# The kernel's NBD client fails requests with several connections

Status: open

Found by a model that compared walbd with outside specifications.

**Symptom.** Linux's NBD client with several connections fails I/O after 62 s without a quorum. Debian 12's
`nbd-client` cannot use TLS 1.3. With `-C 2`, an outage gave EIO after 62 s, and the device stayed dead.
`nbd-client` 3.24 offers only TLS 1.2, which the gateway refuses.

**Cause.** The kernel drops a connection after 30 s whenever it has more than one, and the gateway invites
several with `CAN_MULTI_CONN`.

**Fix.** No fix has been tried yet. The timeout is the client's, and NBD has no message that extends it. Omitting `CAN_MULTI_CONN` would
keep that client at one connection, but also every other client that obeys the flag. TLS 1.2 needs a second record layer in the gateway.

**Test.** `test_kernel_nbd_write_survives_an_outage` in `tests/cluster/test_guest_kernel_limits.py`, which is expected to fail.
No test shows the refusal of TLS 1.2 to `nbd-client`.
