# The throttle nearly halts writes after a stall of the disk has ended

Status: fixed

Found by a model that ran the row `overload` on ext4 on a slow virtio disk.

**Symptom.** With the flusher behind at 7,000 writes/s, the worst 100 ms window had 0% to 2% of the median in three of three runs. Those runs had no control.

**The control.** Two further runs of 20 s on such a disk had a thread beside them that wrote synchronously every 2 ms. The worst windows were 0.61 and 0.56 of the median, and the control's
0.42 and 0.43. The disk did not stall for more than 55 ms, so these runs did not show the symptom, and the cause of the first three is not proved. A simulated disk that stalls once does show it. The table has the
blocks in each 100 ms, with a 32 MiB journal and a steady rate of 730. The stall ends at the bar.

| Stall | Before | After |
|---|---|---|
| The whole device, 1.5 s | 0 … 0 \| 445, 173, 388, 637 | 0 … 0 \| 646, 753, 740, 733 |
| Block writes, 0.1 s | 693 \| 373, 521, 619 | 725 \| 592, 667, 677 |
| Block writes, 0.4 s | 693, 688, 432, 96 \| 37, 195, 319, 425 | 725, 545, 222, 110 \| 420, 597, 662, 658 |
| Block writes, 1.5 s | 0 after 0.5 s \| 10, 63, 109, 198, 370 | 0 after 0.9 s \| 298, 548, 638, 614, 650 |
| One sync, 0.4 s | 715, 693, 579, 0 \| 125, 222, 364 | 716, 571, 214, 107 \| 481, 631, 677 |

Real processes show it too. The row ran on ext4 on a loop device, on a loaded machine, and `fsfreeze` stopped the file system for 1.5 s. In five alternating runs, the worst window of the following second had 0.36, 0.18, 0.63, 0.13 and 0.89
of the median before the fix, and 0.26, 0.60, 0.80, 0.61 and 0.74 with it. The control had resumed in each. The remaining dip to 0.26 was not traced. The writer's pacer is the suspect.

**Cause.** The throttle learned of a stall only when it was over. It admitted almost the full rate until the journal was full. It then counted the stall as the flusher's rate, and that estimate
decays with the admitted blocks, which it had just reduced. A stalled sync also filled the journal before the throttle's curve turned down, because the curve follows the flusher and the space follows the checkpoints.

**Fix.** The admissible space has to last for as long again as no space has been freed, down to the existing floor of a sixteenth of the flush rate. That term vanishes with the next checkpoint. A delay
counts in the flush rate only up to twice the longest recent one, so the estimate includes the delays that recur, such as slow syncs, and not a single stall.

A decay by the flushed blocks as well was tried, and dropped. With a sync of 300 ms in each round, it made the windows vary from 21 to 98 blocks, against 52 to 72 without it.

**Cost.** With such syncs, the windows had been 59 to 72. The estimate needs two delays instead of one, so the journal peaks at 82% instead of 73% when a burst meets 30 ms syncs. Writes still halt while the
device completes no journal write, and when a stall of the flusher outlasts about three times the space that was free.

**Test.** `ThrottleStallTest.F1RateRecoversWhenTheStallEnds` and `FlusherStallTest.F1WritesSlowDownWithoutAHalt`.
