"""`volume import NAME -` reads stdin from its present offset."""

import subprocess

import pytest

from harness.cluster import BLOCK_SIZE
from harness.processes import TIMEOUT_SECONDS


@pytest.mark.parametrize("has_header", [False, True])
def test_consumed_header_is_not_imported(cluster, directory, has_header):
    header, image = b"h" * BLOCK_SIZE if has_header else b"", b"a" * BLOCK_SIZE
    (directory / "input").write_bytes(header + image)
    with (directory / "input").open("rb", buffering=0) as input_file:
        input_file.seek(len(header))
        subprocess.run([cluster.executable, "volume", "import", "db", "-", "--config",
                        cluster.get_config_path()],
                       stdin=input_file, check=True, timeout=TIMEOUT_SECONDS)
    cluster.run("volume", "export", "db", directory / "output")
    assert (directory / "output").read_bytes()[:1] == b"a"


def test_closed_stdin_fails_the_import(cluster):
    result = subprocess.run(["sh", "-c", 'exec "$@" <&-', "sh", cluster.executable, "volume",
                             "import", "db", "-", "--size", "1M", "--config",
                             cluster.get_config_path()],
                            capture_output=True, text=True, timeout=TIMEOUT_SECONDS, check=False)
    assert result.returncode == 1
    assert "Bad file descriptor" in result.stderr
    assert "db" not in cluster.run("volume", "list").stdout.split()


def test_export_to_a_closed_stdout_fails(cluster):
    cluster.run("volume", "create", "db", "--size", "1M")
    result = subprocess.run(["sh", "-c", 'exec "$@" >&-', "sh", cluster.executable, "volume",
                             "export", "db", "/dev/stdout", "--config", cluster.get_config_path()],
                            capture_output=True, text=True, timeout=TIMEOUT_SECONDS, check=False)
    assert result.returncode == 1
    assert "/dev/stdout" in result.stderr and "Exported" not in result.stderr
