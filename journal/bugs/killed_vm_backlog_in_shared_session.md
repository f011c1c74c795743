# A killed VM's rate-limited requests delay the next VM if it was read-only or had a live reader

Status: fixed

Found by a model that tested the store.

**Symptom.** An NBD VM is killed while its requests wait for the rate limit. If it was read-only, or a `--live` reader is connected, the volume stays
attached and the next VM fails to start. With 15 queued requests at `--iops 1`, that lasted 10 s and up to 15 s respectively.

**Cause.** [The earlier fix](killed_vm_backlog_blocks_restart.md) ends only a writable VM's session that has no client left. `Export::CountClients`
counts a live reader, and a session of read-only VMs has no `clients_.vm`.

**Fix.** `Export::CancelAbandonedRequests` drops the queued requests of each closed connection of a VM or a read-only client. None of them has
reached the writer, so none takes effect. Requests that have reached it drain as without a limit. This replaces the earlier fix. A plain writer's
queued requests still run, for up to 10 s, because it may close its connection right after `NBD_CMD_DISC`.

**Cost.** None.

**Test.** `tests/cluster/test_killed_vm_backlog.py`.
