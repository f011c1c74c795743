# A paused import or rollback discards a later client's writes

Status: fixed

Found by a model that tested backups and mirrors.

**Symptom.** An incremental import was paused after its attach. A client opened the volume and wrote. The import then recorded a rollback to its base, which
erased the writes. `volume rollback` did the same.

**Cause.** The record in etcd obliged a controller to roll back, and nothing tied it to the epoch in which the command had checked the volume.

**Fix.** `BeginRollback` first records a rollback without a snapshot, which only keeps new clients out. The command's session must then win an epoch under that
layout, which fails if any client came between. Only then does a second record name the snapshot. A controller cancels a rollback that has no snapshot, and a
client that attached in between stays connected.

**Cost.** One more layout and one more epoch for each rollback and difference. A controller of release 0.4 cannot cancel the first record, so during an upgrade
an interruption in those milliseconds waits for an upgraded controller or a repeated command.

**Test.** `PausePointTest` (`VolumeRollback_*` and `PostRollback_*`), which run the function that the import uses.
