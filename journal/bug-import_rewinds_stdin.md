# An import from stdin includes the bytes that another program has already read

Status: open

Found by a model that tested the store.

**Symptom.** `(head -c 4096 >/dev/null; walbd volume import db -) < FILE` exits 0, and the volume starts with the header that `head` has
consumed.

**Cause.** `ImageReader::Open` treats a seekable stdin like a named file: `MeasureSize` and `ReadEnds` seek to offset 0.

**Fix.** No fix has been tried yet. The command could refuse a stdin whose offset is not 0.

**Test.** `tests/cluster/test_import_from_offset.py`, whose trigger is expected to fail.
