"""Runs the scripts that show the open bugs. See "Known issues" in docs/testing.md."""

import os
import re
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

DIRECTORY = Path(__file__).resolve().parent
REPOSITORY_ROOT = DIRECTORY.parents[1]
TIMEOUT_SECONDS = 600
STRICT, RACY = True, False

# The script, its usual duration in seconds, and whether it shows its bug in every run.
EXPECTED_FAILURES = [
    ("field/etcd_open_until_controller", 40, STRICT),
    ("field/revoked_gateway_keeps_watch", 40, STRICT),
    ("field/gateway_reads_all_records", 40, STRICT),
    ("field/revoked_role_keeps_etcd", 40, STRICT),
    ("history/damaged_tail_blocks_attach", 20, RACY),
    ("history/forced_detach_spares_silent_client", 15, STRICT),
    ("history/known31_resync_waits", 20, STRICT),
    ("history/known32_joint_layout", 65, RACY),
    ("history/moved_disk_beside_replaced_disk", 35, STRICT),
    ("history/uncommitted_epochs_refuse_gateway", 55, RACY),
    ("libvirt/autostart_blocks_libvirtd", 175, STRICT),
    ("libvirt/old_libvirt_drops_nbd_reconnect", 40, STRICT),
    ("store/attaches_exhaust_journal_reserve", 50, RACY),
    ("store/delete_on_full_btrfs", 40, RACY),
    ("store/delete_on_full_xfs", 25, RACY),
    ("store/full_disk_at_first_start", 40, RACY),
    ("store/lost_page_write_before_switch", 30, RACY),
    ("store/reads_hang_on_full_file_system", 80, RACY),
    ("store/restart_leaks_deleted_space", 60, RACY),
    ("store/slow_replica_stays_behind", 40, RACY),
    ("stress/read_storm", 20, RACY),
    ("vm/lost_list_keeps_attachment", 40, STRICT),
    ("vm/qemu7_cut_reconnect_hangs_disk", 40, STRICT),
    ("vm/qemu7_first_restart_hangs_disk", 40, STRICT),
    ("vm/qemu7_stops_reconnecting", 40, STRICT),
]
# Its bug is fixed, and it runs as an ordinary test.
SLOW_NODE_SCRIPT = "stress/slow_node_delays_writes"
# Each is a script and its arguments, and is expected to pass. The longest come first.
PASSING_COMMANDS = [
    "virsh_migration --front-end vhost-user",
    "virsh_migration --front-end nbd",
    "store/overcommit_full",
    # One disk has missed the write of a checksum page before format version 3.
    "store/lost_page_write_before_switch --control",
]
FILE_SYSTEMS = Path("/proc/filesystems").read_text().split()
HAS_KERNEL_SUPPORT = {
    "store/delete_on_full_btrfs": "btrfs" in FILE_SYSTEMS,
    "store/delete_on_full_xfs": "xfs" in FILE_SYSTEMS,
    "stress/read_storm": os.access("/sys/fs/cgroup/blkio", os.W_OK),
}


class BugShown(Exception):
    """The script ran to its verdict, which is that the bug exists."""


def run_script(name, walbd_path, *arguments):
    environment = dict(
        os.environ,
        PYTHONPATH=str(DIRECTORY / "helpers"),
        WALBD=os.path.abspath(walbd_path),
        WALBD_0_3=str(REPOSITORY_ROOT / "build-0.3/walbd"),
        WALBD_SOURCE=str(REPOSITORY_ROOT),
    )
    # The PID namespace ends every process that the script leaves, and its shell reaps orphans.
    # The script enters its network and mount namespaces by importing helpers/namespaces.py.
    command = ["unshare", "--pid", "--kill-child", "--mount-proc", "bash", "-c", '"$@"; exit $?']
    command += ["init", "timeout", str(TIMEOUT_SECONDS), sys.executable, "-B"]
    return subprocess.run(
        [*command, DIRECTORY / f"{name}.py", *arguments],
        env=environment,
        stdin=subprocess.DEVNULL,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        errors="replace",
    )


@pytest.fixture(scope="module")
def script_results(request):
    """Starts the selected scripts in the order of their tests. Maps each name to a future."""
    options = request.config.option
    items = [item for item in request.session.items if "script_results" in item.fixturenames]
    names = [item.callspec.params["name"] for item in items]
    pool = ThreadPoolExecutor(options.jobs)
    yield {name: pool.submit(run_script, name.split()[0], options.walbd, *name.split()[1:])
           for name in names if HAS_KERNEL_SUPPORT.get(name, True)}
    pool.shutdown(cancel_futures=True)


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
@pytest.mark.parametrize("name", PASSING_COMMANDS)
def test_script_passes(script_results, name):
    result = script_results[name].result()
    assert result.returncode == 0, result.stdout


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
@pytest.mark.parametrize("name", [
    pytest.param(name, marks=[
        pytest.mark.xfail(raises=BugShown, strict=is_strict),
        pytest.mark.skipif(not HAS_KERNEL_SUPPORT.get(name, True),
                           reason="the kernel lacks its file system or cgroup controller")])
    for name, _, is_strict in sorted(EXPECTED_FAILURES, key=lambda row: -row[1])
])
def test_known_issue(script_results, name):
    result = script_results[name].result()
    print(result.stdout)
    # The interpreter also exits with 1, without a verdict, if it cannot load the script.
    if result.returncode == 1 and re.search(r"^(BUG|FAIL)\b", result.stdout, re.MULTILINE):
        raise BugShown(name)
    assert result.returncode == 0, f"{name} exited with {result.returncode} before its verdict"


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
def test_f4_node_at_a_tenth_of_its_speed_does_not_delay_writes(request):
    result = run_script(SLOW_NODE_SCRIPT, request.config.option.walbd)
    assert result.returncode == 0, result.stdout


def read_open_bugs():
    """Returns the text of each journal file whose bug is not fixed, by file name."""
    texts = {path.name: path.read_text() for path in REPOSITORY_ROOT.glob("journal/bugs/*.md")}
    return {name: text for name, text in texts.items() if "\nStatus: fixed" not in text}


def test_manual_lists_the_open_bugs():
    page = (REPOSITORY_ROOT / "docs/known-issues.md").read_text()
    assert set(re.findall(r"\(\.\./journal/bugs/([^)]+)\)", page)) == set(read_open_bugs())


def test_readme_lists_no_fixed_bug():
    readme = (REPOSITORY_ROOT / "README.md").read_text()
    assert set(re.findall(r"\(journal/bugs/([^)]+)\)", readme)) <= set(read_open_bugs())


def test_table_lists_the_scripts_of_the_open_bugs():
    table_names = {name for name, _, _ in EXPECTED_FAILURES}
    paths = [path for path in DIRECTORY.glob("*/*.py") if path.parent.name != "helpers"]
    fixed_names = {SLOW_NODE_SCRIPT, "store/overcommit_full"}
    assert table_names | fixed_names == {f"{path.parent.name}/{path.stem}" for path in paths}
    journal_text = "".join(read_open_bugs().values())
    assert table_names == set(re.findall(r"tests/reproductions/(\w+/\w+)\.py", journal_text))
