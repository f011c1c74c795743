# A read-only restore cannot be mounted

Status: fixed

Found by a model that tested the store, on release 0.4.0.

**Symptom.** A `ReadOnlyMany` volume from a snapshot of a mounted ext4 or XFS failed every `NodeStageVolume`.

**Cause.** Its journal needs a replay, which the kernel cannot write to a read-only device.

**Fix.** If the mount fails, the driver mounts a transient device-mapper snapshot of the device, whose changes go to a sparse file. `noload` would have omitted
synced files, and a node has no right to attach the volume for writing.

**Cost.** The image needs `dmsetup`, and nodes the module `dm_snapshot`. Each node replays the journal at each staging.

**Test.** `test_snapshot_of_a_mounted_file_system_is_staged_read_only` in `tests/cluster/test_csi.py`.
