# Unit tests on a stalled machine

One CI run failed in the stage `unit`, and the part of its output that was kept did not name the test. The same commit passed in the stage `sanitize`.
The cause of that run is not known. `scripts/test.sh` now repeats the names of failed CTest tests in its summary.

These attempts to reproduce it ran each test in a new process:

| Condition | Result |
|---|---|
| A new clone without a compiler cache | Passed |
| 104,000 runs of the tests on the real clock, at a load of about 60 on 32 cores | Passed |
| 26,000 runs, 40 at a time on 2 cores | Passed |
| Simulator seeds 1 to 8,000 twice, once with `MALLOC_PERTURB_` | Passed, with equal event counts |
| Seeds 8,001 to 24,000, which a machine with more cores runs | Passed |
| `/tmp` frozen for 7 of every 9 s | 44 failures in 11 tests with a real etcd |
| All processes stopped for 0.7 of every 0.95 s | `EINTR` aborted two tests of `RingTest`. Two other tests failed because the `SIGCONT` woke a process that they had stopped. |

etcd fails a request after about 5 s, whatever the client's timeout is. The stage `unit` starts while the kernel writes back the installed packages and the first
build, so a slow `fsync` is the likeliest cause. These tests check the client and kill only the process, so etcd's data is now on tmpfs. With the same freezes,
5,400 runs then passed. The replacement of `io_uring_submit` in `RingTest` now retries after `EINTR`. No assertion or timeout changed.
