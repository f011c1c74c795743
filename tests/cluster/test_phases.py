"""Small runs of bench/phases. They check function, and no speed."""

import subprocess
import sys
import time
from pathlib import Path

PHASES = [sys.executable, "-B", str(Path(__file__).parents[2] / "bench" / "phases")]


def record_and_report(executable, directory, uri):
    """Returns the exit code of a host's recorder, and the report of that host and a node."""
    common = ["record", "--start-time", str(time.time() + 1), "--seconds", "6"]
    records = [str(directory / "node.json.gz"), str(directory / "host.json.gz")]
    with subprocess.Popen([*PHASES, *common, "--output", records[0]]) as node:
        host = subprocess.run(
            [*PHASES, *common, "--output", records[1], "--walbd", str(executable),
             "--prefill-seconds", "1", "--step-seconds", "1", "--rates", "0", "--", "--prefill",
             "--read-back", "--span", "1M", "--uri", uri], check=False)
    assert node.returncode == 0
    return host.returncode, subprocess.check_output([*PHASES, "report", *records], text=True)


def test_report_has_every_phase(executable, directory, volume):
    exit_code, report = record_and_report(executable, directory, volume.get_uri())
    assert exit_code == 0
    assert report.startswith("1 nodes, 1 hosts, 0 failed hosts")
    assert "unverified_block_count 0, mismatch_count 0" in report
    for phase in ("attach", "prefill", "writes a host, closed loop", "read-back"):
        assert f"{phase}: hosts |" in report and f"{phase}: nodes |" in report


def test_report_names_the_error_of_a_host(executable, directory):
    exit_code, report = record_and_report(executable, directory,
                                          f"nbd+unix:///volume?socket={directory}/missing.sock")
    assert exit_code == 1
    assert report.startswith("1 nodes, 0 hosts, 1 failed hosts")
    assert "missing.sock" in report
