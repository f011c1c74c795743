# A truncated compressed cluster was imported with wrong bytes

Status: fixed

Found by a model that tried to break the fix of [truncated images](truncated_image_imports.md).

**Symptom.** `import` of a compressed qcow or qcow2 image that lacked its last few KiB exited 0, with thousands of wrong bytes.

**Cause.** That fix assumed that an incomplete cluster fails to decompress. qemu-img reads zeros after the end of the file, and
a raw deflate stream has no checksum.

**Fix.** `qcow_tables.cc` compares each compressed cluster's range with the file's size. qcow2 counts whole sectors, and an
intact file may end inside the last one, so such a cluster must inflate from the bytes that exist.

**Cost.** All L2 tables are read once more.

**Test.** `tests/cluster/test_truncated_compressed_cluster.py`.
