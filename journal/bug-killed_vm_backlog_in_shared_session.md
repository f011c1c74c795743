# A killed VM's rate-limited requests delay the next VM if it was read-only or had a live reader

Status: open

Found by a model that tested the store.

**Symptom.** An NBD VM is killed while its requests wait for the rate limit. If it was read-only, or a `--live` reader is connected, the volume stays
attached and the next VM fails to start. With 15 queued requests at `--iops 1`, that lasted 10 s and up to 15 s respectively.

**Cause.** [The earlier fix](bug-killed_vm_backlog_blocks_restart.md) ends only a writable VM's session that has no client left. `Export::CountClients`
counts a live reader, and a session of read-only VMs has no `clients_.vm`.

**Fix.** No fix has been tried yet. The export could drop the queued requests of each closed connection.

**Test.** `tests/cluster/test_killed_vm_backlog.py`, whose triggers are expected to fail.
