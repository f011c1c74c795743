# A lost or misdirected write passed the checksum

Status: fixed

**Found by** a model that tested durability (`misdirected_write_passes_checksum`).

**Symptom.** After blocks that embed their own CRC32C were misplaced on one disk, a third of the reads returned another block. The scrub
found nothing.

**Cause.** The block region was checked by CRC32C alone, which is one constant for all such blocks.

**Fix.** From format version 3 on, the checksum table gets the block's salted hash. Messages still carry the CRC32C, which a read computes
from the verified block. A read accepts a match of either function, so the table needs no flag and no migration. That doubles the chance of
missing a random change, to 2⁻³¹.

A block from before the switch gets its hash when it is next read: `ChecksumRewriter` passes the hash to the next flush round, which records
it unless the block has changed. The scrub starts a pass within 60 s of the switch. Until that pass reaches a block, the disk has nothing but its
CRC32C to check it with. `volume verify` compares the replicas, and so finds a block that was misplaced before then.

**Cost.** Each block that is read from the disk is hashed as well. Release 0.2 cannot read the table, hence the format version.
The first read of an older block adds 12 bytes to a checkpoint.

**Tests.** `CrcCollisionTest.MisdirectedWriteInTheBlockRegionIsDamage`, `BlocksFromBeforeTheFormatSwitchStayReadable`,
`ReadGivesABlockFromBeforeTheFormatSwitchItsHash` and `HashOfAnEarlierReadDoesNotReplaceThatOfALaterWrite`, and
`FormatSwitchTest.ScrubAfterTheSwitchGivesOlderBlocksTheirHashes`.
