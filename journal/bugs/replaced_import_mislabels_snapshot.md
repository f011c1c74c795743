# A replaced import labels another volume's content

Status: fixed

Found by a model that tested backups and mirrors.

**Symptom.** A full import was paused after its last write, and another import replaced its volume. The first then put its snapshot, with its content id, on the
new volume. The next difference was accepted and mixed the two.

**Cause.** The import created the snapshot by the volume's name.

**Fix.** An import binds the name to the volume's id for all its steps (`ClusterClient::BindVolume`). The undo of an adopted base removes the snapshot by its
id, and only if no import has adopted it.

**Cost.** None.

**Test.** `test_replaced_import_puts_no_snapshot_on_the_new_volume`.
