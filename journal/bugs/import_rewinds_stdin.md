# An import from stdin includes the bytes that another program has already read

Status: fixed

Found by a model that tested the store.

**Symptom.** `(head -c 4096 >/dev/null; walbd volume import db -) < FILE` exits 0, and the volume starts with the header that `head` has
consumed.

**Cause.** `ImageReader::Open` treats a seekable stdin like a named file: `MeasureSize` and `ReadEnds` seek to offset 0.

**Fix.** A stdin whose offset is not 0 is read like a pipe, with the remaining size. `--format` refuses it, as it does a pipe.

**Test.** `tests/cluster/test_import_from_offset.py`.
