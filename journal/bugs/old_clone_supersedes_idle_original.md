# An old clone supersedes an idle original

Status: open

**Symptom.** A node is paused or cut off, and an old copy of its disk starts with its name and address. If the node has written nothing beyond its
published progress when it reaches etcd again, it exits, although its disk is current. The copy keeps running, and its replicas are suspect.

**Cause.** Of two holders, the one with the higher journal position prevails. A disk that is behind its published progress continues from that
progress, so that positions never decrease, and its start raises the boot count. It therefore outranks the idle disk whose position it has taken over.

**No write is lost.** The copy's replicas do not vote, so the volumes have two voters until they are repaired. If a write was only on the original
and on a node that is down, the volume waits for that node. With the original started in place of the copy, `force-recover` offers the original's log.

**Why it is open.** A fix needs the position at which an old copy started in its claim. It would gain little: the copy has already published a higher boot count,
so the original's replicas are replaced at its next start anyway.

**What to do.** Stop the copy, and start the original. Its replicas are replaced.

**Tests.** In `tests/cluster/test_superseded_clone.py`, `test_old_clone_yields_to_an_idle_original` is expected to fail.
`test_old_clone_that_prevails_loses_no_write` passes.
