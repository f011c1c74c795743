# A node exits, and needs an operator, where it could wait

Status: open

Found by the models that built and checked walbd, and recorded in its manual or journal.

**Symptom.** A node exits if its only disk is full or failing at the start, or if it has an old disk and etcd
is restored twice. A node with no store that it can open exits. So does one with an old disk when etcd is
restored from an earlier and then a later backup. The test shows the full disk.

**Cause.** These exits are deliberate, and nothing but a service manager retries.

**Fix.** No fix has been tried yet.

**Test.** `tests/reproductions/store/full_disk_at_first_start.py`, which is expected to fail.
