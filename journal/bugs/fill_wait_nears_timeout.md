# A test's preparation took nearly its whole timeout

Status: fixed

Found by a model that ran the whole suite.

**Symptom.** `test_old_disk_without_room_for_a_second_copy_heals` took up to 175 s on a loaded machine, and a wait fails after 180 s.

**Cause.** The test waited until its load had allocated the whole volume. Only one in 32 writes of that load goes to the volume's second half, so 200 MiB needed about 800,000 writes.

**Fix.** A first load, with one such write in four, allocates the volume. The load during the faults is unchanged.

**Test.** The test itself.
