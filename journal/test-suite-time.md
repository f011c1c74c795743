# The test suite's time

## Problem

`scripts/test.sh` took 32 to 40 minutes on 32 cores at cac8521. It compiled six configurations in turn, ran clang-tidy on 548 files
one by one, and ran the black-box suite on 11 workers that mostly waited.

## Options

| Option | Result | Chosen |
|---|---|---|
| Unity builds of eight files | The optimized build with all tests takes about 2,300 CPU-seconds. The `walbd` executable alone took 2,000 before, on the same machine. 32 file-local names collided. | Yes |
| The same batches for clang-tidy | A design review measured 39 CPU-seconds against 163 for eight files of `controller/`. | Yes. Named files are still checked alone. |
| A precompiled header | The same review measured 7% to 30% on large files. | No |
| ccache, with relative paths | A second checkout or build directory reuses the objects. A new machine gains nothing. | Yes |
| One earlier release in place of two | Fixtures stand in for the executables of 0.1 and 0.2 ([rolling-upgrade-floor.md](rolling-upgrade-floor.md)). | Yes |
| The sanitizer builds, linters and fuzzers at nice 19 beside the black-box suite | They use the cores that its tests leave idle. | Yes |
| 17 black-box workers in place of 11 | A test uses about half of a core. | Yes. 28 were not tried, because the background builds need the other cores. |
| The sanitizer tests in simulated time beside the black-box suite too, at nice 19 | They use every core, as the builds beside that suite do already, and no load can change their results. | Yes |

The simulator ran 250 seeds per core, so a large machine ran seeds that a small one never did. It now runs 4,000 everywhere. That is
half of what 32 cores ran. The fuzzers have a fixed seed in the suite for the same reason.

## Result

One run at 7027e71 took 24.5 minutes, with the optimized build mostly in ccache and other builds on the same machine. The target of 20 is missed.

| Stage | Seconds |
|---|--:|
| `unit` | 142 |
| `cluster`, with the build of release 0.3 | 570 |
| `known-issues` | 295 |
| `sanitize` | 402 |
| `threads` | 65 |
| `lint` and `fuzz`, beside `cluster` and `known-issues` | 233 and 122 |

With the simulated sanitizer tests in the background, the new stage `shards` and the tests of shards, pacing and snapshots, 28540e1 took 26.6 minutes, beside another sanitizer run.

Most cores were idle in the second half of `known-issues`, whose two `virsh` tests ran one after the other. They now run beside the other scripts.

## The critical path

A run from a new clone with an empty ccache then took 1,221 s on an idle machine. The log of another run, on a shared one, showed where cores were idle:

| Finding | Change | Expected gain |
|---|---|--:|
| `unit` took 154 s, of which the tests in real time need about 15. Its longest test, of 146 s, ended last. | The simulated tests run at nice 19, and the longest start first (`tests/test_costs.cmake`). | Up to 130 s |
| One script of `known-issues` waits for 175 s, and the others need about 90 s of 17 workers. | `shards` runs beside that stage, each with 9 workers. | 90 s |
| `sanitize-simulated` took 341 s for 5,600 s of tests, because one needs 312 s. Every later stage waited for it. | It runs before `fuzz`. The linters and the ThreadSanitizer build fill its tail under `SCHED_IDLE`, and may continue beside `sanitize-real`. | Up to 160 s, if the background work is the critical path |
| `sim_replay` took 49 of the 58 s of the CTest part of `sanitize-real`. | It counts as a simulated test. | 40 s |

The gains are computed from that log, and do not add up: the first moves processor time to the background. No black-box stage has more than one additional worker.
Only the second was measured: at a load average of 55 to 97, `known-issues` took 218 s and `shards` 116 s beside it, against 207 and 93 s in turn.

The first run of that order on an idle machine, in a new clone with an empty compiler cache, took **21.5 minutes, against 20.4 before** and a target of 20. It used 481 minutes of processor time, or 15 minutes
of 32 cores, and had more tests. `unit-real` with its build took 127 s, `cluster` 518, `known-issues` 188, `sanitize-real` 142 and `threads` 62. With a warm compiler cache, a new clone took 15.8 minutes.

`quick` leaves out the tests of `tests/test_costs.cmake`. It took 415 s with `WALBD_CORES=10` on that machine, without a build: 213 s for CTest and 94 s for the black-box sample.

Rejected without a run:

- A finer scheduler for the black-box tests. pytest-xdist gives a worker consecutive tests, so the tests of one file, such as those that boot guests, mostly run in turn and share
  their module's fixtures. Longest-first would run the heaviest tests at once.
- Any work beside `threads`. A loop moves to another thread only while cores are idle, so ThreadSanitizer would see fewer moves.

## Two cores

On two cores, 171 black-box tests (those marked `sanitize` or `threads`, and eleven files that measure or limit something), the unit tests in real time and the longest simulated ones passed.
The 4,000 fixed seeds took 839 s with both cores, and CTest runs another test beside them under a timeout of 1,200 s. So the timeout now grows below eight cores, and a machine below 16 runs the stages in turn.

## What failed

- g++ 12 takes an included `.cc` file for a header, and reports `-Wsubobject-linkage` for every coroutine frame that holds a lambda.
  The warning is off.
- A batch pulls its whole object into a link. That exposed a cycle between `controller/` and `admin/` which single objects had hidden,
  so `settings_update` stays in `controller/`.
