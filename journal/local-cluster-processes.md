# Tracking the processes of a local cluster

## Problem

`walbd dev` starts detached processes and must later find, restart and stop them. Fault tests kill
them with SIGKILL and restart them at once, and a directory may outlive a reboot. A pid file can
then name an unrelated process.

## Identifying a process

| Option | Result |
|---|---|
| Trust the pid file | Signals an unrelated process after pid reuse. A zombie also looks alive. |
| Compare `/proc/PID/cmdline` or the start time | The command line is empty while a process exits, and both still start from a file that anyone can edit. |
| A supervisor daemon | One more process whose own death needs the same solution. |
| A POSIX lock taken between `fork` and `exec` | Chosen. `F_GETLK` returns the holder's pid from the kernel, the lock ends with the process, and it works for etcd unmodified. Signals go through a pidfd, so the pid cannot be reused between the check and the signal. |

A killed process keeps its lock until the kernel has freed its memory. `dev start` sees the pending
SIGKILL in `/proc/PID/status` and waits for the exit.

## Readiness

Polling ports cannot tell a new process from another one that has its port, and polling `status`
costs a request to every store per poll. Each process gets its own `$NOTIFY_SOCKET` instead, which
etcd already supports and which systemd units can use unchanged. The launcher sleeps in one `poll`
on every socket and pidfd, so it reports an early exit at once, with the end of that process's log.
