# Unit tests that failed now and then

One CI run failed in the stage `unit`, and the part of its output that was kept did not name the test. The same commit passed in the stage `sanitize`.
`scripts/test.sh` now repeats the names of failed CTest tests in its summary.

## A shared file

This is the likeliest cause. CTest starts the two tests of `GatewayTest` together, and both gateways kept their list of VMs in the working directory, under one name.
In a new build directory both create it through the same temporary file. One rename fails, that gateway reports the error in its record, and
`IsRegisteredFromStartToStop` fails. Once the file exists nobody writes it, so repeated runs pass. Started together in a new directory, the pair failed 75 of 300 times.
Each test now has its own `state_directory`, and the pair failed 0 of 300 times. No other unit test leaves a file in the working directory.

## Stalls

These earlier attempts to reproduce the failure ran each test in a new process, but reused the working directory:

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
build, which can delay an `fsync`. These tests check the client and kill only the process, so etcd's data is now on tmpfs. With the same freezes,
5,400 runs then passed. The replacement of `io_uring_submit` in `RingTest` now retries after `EINTR`. No assertion or timeout changed.
