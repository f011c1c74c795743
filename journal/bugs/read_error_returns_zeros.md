# A read error was returned as zeros

Status: fixed

**Found by** a model that tested durability (`read_error_returns_zeros`).

**Symptom.** While one disk failed reads, blocks that have the CRC32C of a block of zeros read as zeros, without an error. A
replica that caught up meanwhile stored the zeros.

**Cause.** `StoreDevice` filled an unreadable block with zeros and reported success, and relied on the checksum to reject them.
Reads, replay, spills and the journal's recovery all did.

**Fix.** `StoreDevice::Read` returns the offsets that it could not read, and those blocks are damaged whatever their checksum.
Replay compares with the block hashes that the store keeps in memory. Recovery gives an unreadable block content that fails its
checksum, so that it stays damaged in a store of any format version.

**Tests.** `UnreadableBlockTest` for each format version, `test_transient_read_errors_on_each_disk_lose_nothing`, and
`walbd_sim --crc-collisions --read-errors`.
