# A closed TLS connection's write replaced an acknowledged write, if `NBD_CMD_DISC` followed it

Status: fixed

Found by a model that tested the NBD front end (`nbd/write_before_disc_skips_probe`).

**Symptom.** A remote client sent a write and `NBD_CMD_DISC` to a stalled handover destination, closed the
connection while the network dropped its packets, and wrote the block through the source. The destination then
took the volume and applied the old write.

**Cause.** Before a destination runs its queued writes, it [probes](../nbd-reconnect.md) each remote connection for a
delayed close. A connection that had received `NBD_CMD_DISC` skipped the probe. That is enough on one gateway,
where a new connection waits for such a connection's requests, but not between two.

**Fix.** That connection is probed too. It costs such a write one round trip at a handover.

**Test.** `test_r11_close_that_follows_disc_reaches_handover_destination_late` in `test_remote_clients.py`.

**Reproduction.** `cluster issue` now [refuses](issue_replaces_name_in_use.md) the set-up's second certificate for each
gateway. The adapted script revokes the first ones before that.
