# A second connection stops the first one's reads

Status: open

Found by a model that tested NBD.

**Symptom.** While a write waits for space, a second NBD connection stops the first one's reads. The first
connection answers nothing more, even if the second is read-only.

**Cause.** A new connection pauses each older one that has an outstanding request, until it has sent a reply.

**Fix.** No fix has been tried yet. One option: skip the pause on Unix sockets, and elsewhere pause only
writes.

**Test.** `tests/reproductions/nbd/second_connection_blocks_reads.py`, which is expected to fail.
