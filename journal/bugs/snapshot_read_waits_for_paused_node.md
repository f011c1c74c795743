# A large read of a snapshot waits for a paused node

Status: open

Found by a model that tested backups.

**Trigger.** One ordinary fault: a node hangs while an NBD client, such as a backup, reads a snapshot.

**Symptom.** Open 24 snapshots, pause one node, and read 128 KiB from each. Expected: another replica answers after a short delay, as for
the volume and for reads of up to 64 KiB. Observed: 5 or 6 readers, those that prefer that node, wait 3.0 s. Their later reads are fast.

**Cause.** `src/writer/snapshot_volume.cc` makes a larger read a background read, which has no hedge delay
(`src/protocol/snapshot_client.cc`) and waits for its timeout.

**Related.** With one paused node, `snapshot create` and `snapshot delete` take 10 s each, a rollback 20 to 30 s, and an incremental import
of 1 MiB 30 s (shown). By reading, each change of a layout waits for the third replica until `kMutationTimeout`.

**Attempts.** None. An untried fix: hedge a background read when its store's connection is silent. Return from a change of a layout once a
quorum has it.

**Test.** `tests/reproductions/field/snapshot_read_waits_for_paused_node.py` is expected to fail.
