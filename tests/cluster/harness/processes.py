"""Child processes and polling."""

import os
import select
import signal
import subprocess
import time
from pathlib import Path
from typing import IO, Callable, Iterable, TypeVar

# Bounds a wait for something that must happen. It is not a measure of speed.
TIMEOUT_SECONDS = float(os.environ.get("WALBD_TEST_TIMEOUT_SECONDS", 180))

Result = TypeVar("Result")


def wait_until(get_result: Callable[[], Result | None], description: str,
               interval_seconds: float = 0.05, timeout_seconds: float = TIMEOUT_SECONDS) -> Result:
    """Returns the first true result of `get_result`."""
    deadline = time.monotonic() + timeout_seconds
    while not (result := get_result()):
        assert time.monotonic() < deadline, f"timed out waiting until {description}"
        time.sleep(interval_seconds)
    return result


def describe_result(result: subprocess.CompletedProcess[str]) -> str:
    """Puts stderr into the first line, which is all that a summary of failures shows."""
    command = " ".join(" ".join(map(str, result.args)).split())
    return (f"{command} exited with {result.returncode}: {' '.join(result.stderr.split())}\n"
            f"{result.stdout or ''}")


def run_command(*arguments: object, check: bool = True) -> subprocess.CompletedProcess[str]:
    """Runs a command to its end. With `check`, a nonzero exit code fails the test."""
    command = [str(argument) for argument in arguments]
    result = subprocess.run(command, stdin=subprocess.DEVNULL, capture_output=True, text=True,
                            errors="replace", timeout=TIMEOUT_SECONDS)
    assert not check or result.returncode == 0, describe_result(result)
    return result


def start_child(arguments: Iterable[object], stdout: IO[bytes] | None = None,
                stderr: IO[bytes] | None = None) -> subprocess.Popen[bytes]:
    """Starts a process that receives SIGTERM if the test runner dies.

    Linux divides busy processors among sessions, and each server has its own. In the runner's
    session, all guests and clients together would get the share of one server.
    """
    command = ["setpriv", "--pdeathsig", "TERM", *(str(argument) for argument in arguments)]
    return subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=stdout, stderr=stderr,
                            start_new_session=True)


def stop_child(child: subprocess.Popen[bytes]) -> int:
    """Stops `child` with SIGTERM and returns its exit code."""
    child.terminate()
    try:
        return child.wait(TIMEOUT_SECONDS)
    finally:
        child.kill()


class DetachedProcess:
    """A process that is not a child. It is signalled through a pidfd, so its id is never stale."""

    def __init__(self, pid: int) -> None:
        self.pid = pid
        self.is_exit_expected = False
        self._pidfd = os.fdopen(os.pidfd_open(pid), "rb", buffering=0)

    def send_signal(self, number: signal.Signals) -> None:
        try:
            signal.pidfd_send_signal(self._pidfd.fileno(), number)
        except ProcessLookupError:
            pass

    def is_stopped(self) -> bool:
        """Whether no thread is running or in an interruptible sleep."""
        try:
            states = {path.read_text().rpartition(") ")[2][0]
                      for path in Path(f"/proc/{self.pid}/task").glob("*/stat")}
        except OSError:  # A thread has exited.
            return self.has_exited()
        return states.isdisjoint("RS") or self.has_exited()

    def has_exited(self, timeout_seconds: float = 0) -> bool:
        poller = select.poll()
        poller.register(self._pidfd, select.POLLIN)
        return bool(poller.poll(timeout_seconds * 1000))


def assert_fails(result: subprocess.CompletedProcess[str], expected_text: str) -> None:
    assert result.returncode != 0 and expected_text in result.stderr, describe_result(result)
