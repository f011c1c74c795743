# With a source gateway of 0.2, the destination writes after a resumed source

Status: fixed

Found by a model that tested clients.

**Symptom.** The nodes and the destination's gateway have this release, and the source's gateway has 0.2. An NBD or paused VM
migrates, and the source is resumed and writes. The outdated destination's first write then replaces that write and fences the source.

**Cause.** The waiting write records `idle_seq` with the extension `awaits_switchover`. That displaces the source, whose gateway
attaches again and saves the record without the extension. The destination takes the result for a reported switchover.

**Fix.** The write now needs positive evidence, the extension `has_switchover_report`. A process that drops it only makes the write wait.
Cost: while the source's gateway or a node runs 0.2, a destination's writes may wait for the source's exit on vhost-user too.

**Test.** `test_destination_does_not_write_after_a_resumed_source` in `tests/cluster/test_mixed_release_vms.py`.
