# A test of `status` lost a second replica

Status: fixed

Found by a model that ran the suite in a new clone.

**Symptom.** `test_status_follows_a_replacement` once saw two copies running instead of one. A replica had started a resync during the prefill, without a fault, and the test then killed another.

**Cause.** The test wrote 256 MiB at full speed through journals of 16 MiB. The writer keeps 16 MiB for a slow member, and no write waits for it, so a member that is not scheduled for longer
resyncs, as the design requires. The test had limited resyncs to 1 MiB/s, and did not wait for three current replicas.

On a loaded machine, where the prefill took 2 to 3 s, 14 runs without a pause had no resync. With one node paused during the prefill, there was one in 0 of 4 runs at 25 and 50 ms,
2 of 4 at 100 and 200 ms, and 2 of 2 at 400 ms. An idle machine writes 16 MiB several times sooner. This does not explain the lost third copies under a steady load, which are
[still open](slow_replica_stays_behind.md).

**Fix.** The test limits the rate only after the volume has three current replicas. Its workload and its assertions are unchanged.

**Test.** The test itself.
