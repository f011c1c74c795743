# Lost checksums past a volume's end are not repaired, and a resize exposes them

Status: fixed

Found by a model that read the store's code, and shown by one that tested it.

**Symptom.** A sector of the last extent's checksum page, past the volume's end, is damaged on each node in turn. Each node's scrub
runs in between, and `volume verify` passes. After a resize, that sector's 127 new blocks fail with EIO instead of reading as zeros.

**Cause.** `LostChecksumReporter` and the scrub stop at the volume's block count, so those checksums stay unknown. The page is then
restored from memory with the unknown values, and a resize does not reset them to holes.

**Fix.** When a load finds lost checksums past the replica's end, the next checkpoint records them as holes. A scrub that repeats
the page's checksums in the same checkpoint no longer overrides that.

**Test.** `LostWriteTest.LostChecksumsPastTheEndBecomeHoles`.
