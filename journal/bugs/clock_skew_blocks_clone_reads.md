# Clock skew blocks a clone's reads

Status: open

Found by a model that tested the connectors.

**Trigger.** The clocks of a parent's three nodes lead those of its clone's nodes by over 60 s, and a confined gateway, which is the
default. A preloaded library shifts the wall clock.

**Symptom.** Place a parent and its clone on different nodes. Restart the parent's nodes 120 s ahead. Read an inherited block through a
confined gateway. Expected: the read returns the parent's data, as it does through a trusted gateway. Observed: it has not completed after
75 s, although every replica answers. The gateway's last warning names no clock.

**Cause.** `src/replica/ancestor_access.cc` sets a ticket's expiry from the clone's node's wall clock, and the parent's node compares it
with its own.

**Related.** By reading, `src/writer/ancestor_source.cc` keeps the last ticket that arrives, so one slow node whose clock lags may suffice.

**Attempts.** None. An untried fix: sign a nonce or time that the parent's replica has issued. Report skew in `status`.

**Test.** `tests/reproductions/connectors/clock_skew_blocks_clone_reads.py` is expected to fail.
