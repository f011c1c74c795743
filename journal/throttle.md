# The throttle

**Problem.** When the flusher is slower than the journal, writes must slow down without halting (F1):
the worst 100 ms window must reach 0.7 of the median, and a quiet volume must not wait behind a bulk
writer.

Options, compared on paper:

1. **Admit until the journal is full.** Space returns one checkpoint at a time, so writes alternate
   between full speed and a halt.
2. **Delay each reply by the fill.** The resulting rate depends on the clients' queue depth, and the
   scale must be set for each device.
3. **A rate relative to the measured flush rate.** It is unlimited up to a fill of 0.3, and falls to the
   flush rate at 0.6, where the fill settles on any device. This is built, with start-time fair
   queueing between replicas.

The figures are in simulated time, with a 32 MiB journal and a block region that takes about 7,300
writes a second (`store_test --gtest_filter='ThrottleTest.*'`). They include the transition from the
unthrottled rate.

| Worst 100 ms window / median | 4 replicas at depth 32 | 100 replicas at depth 1 | 30 ms syncs |
|---|--:|--:|--:|
| First version | 0.43 | 0.26 | 0.81 |
| With bounded credit | 0.47 | 0.26 | not recorded |
| With an initial rate, measured in blocks | 0.85 | 0.83 | 0.81 |

The steady state was flat in every version. The dip came at the start, and the first version had two
flaws there, which were fixed together:

- It delayed nothing before the first round had been timed, so a burst overshot the target fill and was
  then slowed to half the flush rate or less. It now assumes 10,000 blocks a second until then.
- It measured journal bytes and charged payload blocks. Headers are half the journal at depth 1 and 2% of
  it in a burst, so the unit changed just when throttling began.

## A change of workload

On ext4, a random load that followed a sequential prefill filled the journal to 76%, and then ran at
half its final rate for 3 s. Two tests reproduce that on the simulated disk, with the same 76%. There
were three causes:

- **A stale rate.** Merged sequential writes flush many times faster, and the average was over one second
  of flushing, while a burst fills a small journal in 0.3 s. The average now decays with the *admitted*
  blocks. While the estimate is too high, admission is too fast, which in turn shortens the memory, so a
  30-fold error is gone within a fifth of the journal. A round also reports its progress as its writes
  complete, to both the rate and the fill.
- **A curve that repaid the overshoot at once.** (0.9 - fill) / (fill - 0.3) admits 0.3 of the flush rate
  at a fill of 0.76. The curve above 0.6 is now nearly flat (0.88 at 0.76) and turns down only near 0.85.
- **Headers.** Turns were granted every 0.5 ms, so at 3,000 blocks/s a journal write held one or two
  blocks. The fill rose while the same number of blocks came in as went out. Turns are now granted for
  32 blocks at a time, at most 5 ms apart. That also saves synchronous writes on an overloaded device.

| Worst window / median (peak fill), each row adding to the one above | Burst after sequential writes | Switch to random writes while throttled | 30 ms syncs: median blocks/s |
|---|--:|--:|--:|
| Before | 0.58 (76%) | 0.41 of the final rate (81%) | 6,700 |
| Decay by admitted blocks, progress within a round, flatter curve | 0.96 (70%) | 0.52 of the final rate (83%) | 6,550 |
| Shorter memory near the limit, still flatter curve | 0.95 (71%) | 0.57 of the final rate (84%) | 6,590 |
| Turns of 32 blocks | 0.96 (63%) | 0.92 (78%) | 8,290 |

The third row was a wrong guess: it treated the remaining dip as a slow estimate, and the cause was the
headers. It is kept as a margin, because it makes the estimate converge within the space that is left.

On ext4 and an idle machine, three runs of the `overload` row then gave 0.82, 0.87 and 0.82, with a peak
fill of 64% to 65%.

A single stall of the flusher or of the device is no change of rate, and [has its own rule](bugs/throttle_prolongs_stall.md).

## Fairness

**Quiet volumes.** Plain fair queueing lets an idle replica skip the queue once per step of the virtual
time, and a bulk writer moves that time in steps of 64 blocks. The quiet volume's second write then
waited for the bulk writer's next turn: a p99 of 2,223 µs against 201 µs alone. A replica may now keep
64 blocks of credit, which gave 343 to 481 µs. All credit together may run at most 128 blocks ahead of
the rate, so that many idle replicas cannot cause a halt by waking at once.

What remains is queueing in the device, which the throttle does not control: the simulated disk moves
2 GiB/s through one queue, and the flusher submits a 1 MiB round at once. With transfer time removed the
p99 is 198 µs in both cases, and that is what the test asserts.

## One flusher slower than its peers

The `overload` row sometimes gave 0.4 to 0.5 on a VM with a busy host. The first guess was device stalls.
A probe that wrote synchronously every 5 ms confirmed that for some runs, and fio alone, with the flusher's
I/O, had worst windows of 0.64, 0.73 and 0.47 of its median there. But one run alternated between 2,800
and 10,600 writes/s while the probe took 1 ms.

Every test above has one store. In a cluster, the slowest store sets the rate through
[the writer's lag limit](slow-replica.md), which was an on-off control: half of that member's rate while it
lagged, and no limit otherwise. Each burst let its peers' journals drain further, so the next one was larger.
The halved rate also made the peers look idle, and a member that was only 1.5 times slower was left behind.

`SlowFlusherTest` reproduces it. Cells are the fewest and most writes in 100 ms, from 1 s to 5 s.

| Entries admitted per acknowledged entry | 1.2 times slower | 1.5 times | 2 times |
|---|--:|--:|--:|
| 1/2 while lagging (before) | 287 to 1,639 | 231 to 3,600, left behind | 176 to 4,514, left behind |
| 4/5 while lagging | 452 to 1,401 | 370 to 1,653 | 283 to 4,409, left behind |
| 1/2, and 4/3 for 200 ms afterwards (chosen) | 531 to 647 | 433 to 529 | 325 to 411 |
| 1/2, and 10/9 for 500 ms afterwards | 555 to 624 | 443 to 509 | 349 to 384 |
| 4/5, and 4/3 for 200 ms afterwards | 537 to 637 | 447 to 512 | 339 to 397 |

The gentler factors add little, and would slow both a catch-up and the return to full speed after one delay.

Pacing large entries too cost 1 MiB sequential writes a tenth of their rate: 836 to 1,000 MiB/s against 921 to
1,090 in six alternating runs. Their credit is limited to eight entries. With them exempt, the rate was 900 to 1,088
against 920 to 1,015 before any pacing. So a bulk writer's rate can still oscillate.
