# Read errors of over 30 s destroy a snapshot's block

Status: open

Found by the model that fixed [read_errors_destroy_snapshot_block](read_errors_destroy_snapshot_block.md), and shown by a model that tested that fix.

**Symptom.** All three replicas fail the reads of one block for 45 s while the guest overwrites it. After the errors have ended, the
snapshot's read of that block fails with `EIO`, although no stored byte had changed. Errors of 3 s lose nothing.

**Cause.** The flusher must preserve the block before it overwrites it, and its whole shard waits meanwhile. It gives the block up after 30
s in which neither its disk nor a peer has supplied it.

**Attempts.** The earlier fix added that wait and the fetch from a peer. An untried fix: write the new block elsewhere, and leave the
unreadable one to the snapshot.

**Test.** `tests/reproductions/snapshots/long_read_errors_destroy_snapshot_block.py` is expected to fail.
