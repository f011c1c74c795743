# Pacing filled the journals with headers, and the write rate oscillated

Status: fixed

Found by a model that ran the simulator's scenarios after a change of their random sequence.

**Symptom.** Beside a flusher of half the speed, the writes in 100 ms ranged from 0.66 to 1.34 of their median. `SlowFlusherTest` failed for 9 of 12 seeds, and had passed
with its own seed only by chance.

**Cause.** The pacer admitted one entry at a time, so each got its own journal header. At 80% of the flush rate, the fill of the healthy stores rose from 0.60 to 0.82. The
throttle then dipped, and the fill swung for seconds. That had hidden a second error: stores capped their reported load at 100%, so after a burst the pacer took the burst's rate for the flush rate.

**Fix.** Waiting entries are admitted together, up to 32 blocks or 5 ms ahead of the rate, and the reported load may exceed 100%. With the first change alone, the case of
half the speed passed 12 of 12 seeds, and that of 1.2 times the write time none, with one window of 1.35 to 1.46. With both, both cases passed 12 of 12.

**Cost.** None in the simulator's tests of pacing. It was not timed on real processes.

**Test.** `SlowFlusherTest.F1RateDoesNotOscillateBesideASlowerFlusher`, which now covers 12 s instead of 6.4, with the same bounds and seed.
