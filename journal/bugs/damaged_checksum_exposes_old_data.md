# A damaged checksum sector exposed a deleted volume

Status: fixed

**Found by** a model that tested the store (`damaged_checksum_exposes_old_data`).

**Symptom.** After one flipped bit in a checksum page, a volume read blocks of a deleted one.

**Cause.** A lost checksum became 1, which is also the checksum of every block whose CRC32C is 0 or 1. The extent's holes then counted as
written, and what its earlier owner had left there passed. A block that a resync copied as damaged had the checksum 1 too.

**Fix.** A lost checksum becomes a value derived from the store's salt, which no guest knows. Earlier releases treat it as a mismatch too, so
it needs no format version. Reserving a constant would not do: stores of those releases have valid blocks for every constant. For the same
reason, a page in which an earlier release has already stored the 1 stays as it is until its blocks are repaired.

**Tests.** `CrcCollisionTest.DamagedChecksumSectorDoesNotExposeAnExtentsEarlierContent` and
`BlockThatIsCopiedAsDamagedStaysDamagedIfItsWriteIsLost`.
