# With a source gateway of 0.2, the destination writes after a resumed source

Status: open

Found by a model that tested clients.

**Symptom.** The nodes and the destination's gateway have this release, and the source's gateway has 0.2. An NBD or paused VM
migrates, and the source is resumed and writes. The outdated destination's first write then replaces that write and fences the source.

**Cause.** The waiting write records `idle_seq` with the extension `awaits_switchover`. That displaces the source, whose gateway
attaches again and saves the record without the extension. The destination takes the result for a reported switchover.

**Fix.** No fix has been tried yet. One option: a destination that has set the field distrusts a record without it, unless the source's gateway shows that it knows the field.

**Test.** `test_destination_does_not_write_after_a_resumed_source` in `tests/cluster/test_mixed_release_vms.py`, which is expected to fail.
