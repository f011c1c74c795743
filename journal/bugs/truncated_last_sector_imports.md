# An image that lacked a part of its last sector was imported with zeros

Status: fixed

Found by a model that tried to break the fix of [truncated clusters](truncated_compressed_cluster.md).

**Symptom.** `import --format` of a VHDX or a zstd qcow2 image that lacked up to 511 bytes exited 0.

**Cause.** qemu-img rounds a file's size up to a sector. The check assumed that zstd refuses a tail of zeros, which is false
for a block that it stores uncompressed.

**Fix.** The last zstd frame must end within the file, and a VHDX must consist of whole sectors.

**Cost.** The build needs libzstd.

**Test.** `tests/cluster/test_truncated_last_sector.py`.
