# A lost or misdirected write passed the checksum

Status: partly fixed

**Found by** a model that tested durability (`misdirected_write_passes_checksum`).

**Symptom.** After blocks that embed their own CRC32C were misplaced on one disk, a third of the reads returned another block. The scrub
found nothing.

**Cause.** The block region was checked by CRC32C alone, which is one constant for all such blocks.

**Fix.** From format version 3 on, the checksum table gets the block's salted hash. Messages still carry the CRC32C, which a read computes
from the verified block. A read accepts a match of either function, so the table needs no flag and no migration. That doubles the chance of
missing a random change, to 2⁻³¹.

**What remains.** A block that was last written before the switch keeps its CRC32C until it is written again.

**Cost.** Each block that is read from the disk is hashed as well. Release 0.2 cannot read the table, hence the format version.

**Tests.** `CrcCollisionTest.MisdirectedWriteInTheBlockRegionIsDamage` and `BlocksFromBeforeTheFormatSwitchStayReadable`.
