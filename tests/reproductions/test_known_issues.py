"""Runs the scripts that show the open bugs. See "Known issues" in docs/testing.md."""

import os
import re
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

DIRECTORY = Path(__file__).resolve().parent
REPOSITORY_ROOT = DIRECTORY.parents[1]
TIMEOUT_SECONDS = 600
STRICT, RACY = True, False

# The script, its usual duration in seconds, and whether it shows its bug in every run.
EXPECTED_FAILURES = [
    ("connectors/clock_skew_blocks_clone_reads", 80, STRICT),
    ("connectors/paused_tls_client_is_disconnected", 75, STRICT),
    ("field/etcd_open_until_controller", 40, STRICT),
    ("field/gateway_reads_all_records", 40, STRICT),
    ("field/revoked_gateway_keeps_watch", 40, STRICT),
    ("field/revoked_role_keeps_etcd", 40, STRICT),
    ("field/snapshot_read_waits_for_paused_node", 10, RACY),
    ("field/snapshot_reader_ignores_limit_change", 45, STRICT),
    ("fleet/concurrent_splits_remove_quorum", 100, RACY),
    ("fleet/dead_node_stops_every_split", 90, RACY),
    ("fleet/deleting_former_parents_overloads_etcd", 10, STRICT),
    ("fleet/restore_waits_for_gateway_users", 40, RACY),
    ("fleet/snapshot_rotation_exhausts_etcd_quota", 50, RACY),
    ("fleet/status_reports_deleted_volumes_unavailable", 25, RACY),
    ("fleet/unrelated_dead_nodes_keep_damaged_store", 65, STRICT),
    ("history/batcher_delays_writes_on_long_path", 15, RACY),
    ("history/closed_connection_blocks_discard", 85, STRICT),
    ("history/damaged_tail_blocks_attach", 20, RACY),
    ("history/forced_detach_spares_silent_client", 15, STRICT),
    ("history/full_replica_never_gets_discard", 85, RACY),
    ("history/known31_resync_waits", 20, STRICT),
    ("history/known32_joint_layout", 65, RACY),
    ("history/moved_disk_beside_replaced_disk", 35, STRICT),
    ("history/old_crash_delays_attach", 55, STRICT),
    ("history/pacer_keeps_outage_rate", 40, RACY),
    ("history/reconnect_blocks_discard_on_full_store", 50, RACY),
    ("history/reload_hands_volume_to_other_gateway", 20, RACY),
    ("history/uncommitted_epochs_refuse_gateway", 55, RACY),
    ("history/varying_latency_limits_write_rate", 20, RACY),
    ("libvirt/autostart_blocks_libvirtd", 175, STRICT),
    ("libvirt/old_libvirt_drops_nbd_reconnect", 40, STRICT),
    ("limits/clone_discards_exceed_gateway_memory", 15, RACY),
    ("limits/clone_reads_block_parent_repair", 60, RACY),
    ("limits/clone_reads_starve", 40, RACY),
    ("limits/resync_waits_for_unrelated_deletion", 75, RACY),
    ("limits/slow_disk_exceeds_node_memory", 30, RACY),
    ("limits/tls_writes_exceed_gateway_memory", 20, RACY),
    ("snapshots/clone_discard_bypasses_bandwidth_limit", 10, RACY),
    ("snapshots/copy_blocks_discard_on_full_store", 55, RACY),
    ("snapshots/group_snapshot_exceeds_capacity", 70, RACY),
    ("snapshots/merge_stalls_on_full_store", 55, RACY),
    ("snapshots/read_of_lost_snapshot_waits", 40, STRICT),
    ("snapshots/overwrite_exceeds_snapshot_reservation", 35, RACY),
    ("snapshots/reload_closes_renamed_snapshot_reader", 5, STRICT),
    ("snapshots/restart_blocks_discard_after_snapshot", 45, RACY),
    ("snapshots/restart_loses_merge_reserve", 60, RACY),
    ("snapshots/resync_waits_for_unreserved_snapshot_space", 90, RACY),
    ("snapshots/snapshot_delete_frees_nothing_on_full_file_system", 60, RACY),
    ("snapshots/snapshot_outgrows_its_reservation", 45, RACY),
    ("store/attaches_exhaust_journal_reserve", 50, RACY),
    ("store/delete_on_full_btrfs", 40, RACY),
    ("store/delete_on_full_xfs", 25, RACY),
    ("store/full_disk_at_first_start", 40, RACY),
    ("store/hung_disk_fails_restart", 35, RACY),
    ("store/layout_changes_block_deletion_on_full_file_system", 60, RACY),
    ("store/lost_page_write_before_switch", 30, RACY),
    ("store/reads_hang_on_full_file_system", 65, RACY),
    ("store/restart_leaks_deleted_space", 60, RACY),
    ("store/slow_replica_stays_behind", 40, RACY),
    ("stress/read_storm", 20, RACY),
    ("vm/enable_vmstate_leaves_named_disk_unmigratable", 5, STRICT),
    ("vm/lost_list_keeps_attachment", 40, STRICT),
    ("vm/migration_without_source_object_strands_guest", 25, STRICT),
    ("vm/nbd_hot_plug_without_quorum_freezes_guest", 65, RACY),
    ("vm/qemu7_cut_reconnect_hangs_disk", 40, STRICT),
    ("vm/qemu7_first_restart_hangs_disk", 40, STRICT),
    ("vm/qemu7_stops_reconnecting", 40, STRICT),
    ("vm/reload_closes_live_reader_of_named_attachment", 5, RACY),
    ("vm/reload_deadlocks_with_queue_stop", 20, RACY),
    ("vm/reload_fails_waiting_nbd_request", 10, STRICT),
    ("vm/reload_in_switchover_hangs_disk", 30, RACY),
    ("vm/removed_fenced_disk_blocks_migration", 15, RACY),
    ("vm/replugged_vhost_user_disk_hangs", 25, STRICT),
    ("vm/unplug_in_gateway_stall_keeps_attachment", 35, RACY),
    ("vm/unplug_of_idle_nbd_reader_keeps_attachment", 40, STRICT),
    ("vm/unverified_restore_cannot_be_repeated", 25, RACY),
    ("vm/vm_older_than_gateway_cannot_attach", 15, STRICT),
]
# `--jobs` counts slots of one core and 2 GiB. A script that is not listed here takes one.
SLOT_COUNTS = {
    "fleet/concurrent_splits_remove_quorum": 4,
    "fleet/status_reports_deleted_volumes_unavailable": 2,
    "limits/clone_discards_exceed_gateway_memory": 2,
    "limits/clone_reads_block_parent_repair": 2,
    "limits/clone_reads_starve": 2,
    "limits/resync_waits_for_unrelated_deletion": 3,
    "limits/slow_disk_exceeds_node_memory": 4,
    "limits/tls_writes_exceed_gateway_memory": 2,
}
# Its bug is fixed, and it runs as an ordinary test.
SLOW_NODE_SCRIPT = "stress/slow_node_delays_writes"
# Each is a script and its arguments, and is expected to pass. The longest come first.
PASSING_COMMANDS = [
    "virsh_migration --front-end vhost-user",
    "virsh_migration --front-end nbd",
    "store/overcommit_full",
    "history/controller_truncates_witnessed_write",
    "snapshots/recovery_exposes_partial_import",
    "history/recovery_prefers_unmarked_lagging_replica",
    # One disk has missed the write of a checksum page before format version 3.
    "store/lost_page_write_before_switch --control",
]
FILE_SYSTEMS = Path("/proc/filesystems").read_text().split()
HAS_BLKIO_CGROUP = os.access("/sys/fs/cgroup/blkio", os.W_OK)
HAS_KERNEL_SUPPORT = {
    "limits/clone_reads_block_parent_repair": HAS_BLKIO_CGROUP,
    "limits/clone_reads_starve": HAS_BLKIO_CGROUP,
    "limits/slow_disk_exceeds_node_memory": HAS_BLKIO_CGROUP,
    "store/delete_on_full_btrfs": "btrfs" in FILE_SYSTEMS,
    "store/delete_on_full_xfs": "xfs" in FILE_SYSTEMS,
    "stress/read_storm": HAS_BLKIO_CGROUP,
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
    free_slots, acquisition_lock = threading.Semaphore(options.jobs), threading.Lock()

    def run_in_slots(name, *arguments):
        slot_count = min(SLOT_COUNTS.get(name, 1), options.jobs)
        with acquisition_lock:  # Two scripts that each held a part of the slots would deadlock.
            for _ in range(slot_count):
                free_slots.acquire()
        try:
            return run_script(name, options.walbd, *arguments)
        finally:
            free_slots.release(slot_count)

    pool = ThreadPoolExecutor(options.jobs)
    yield {name: pool.submit(run_in_slots, *name.split())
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


def test_readme_has_one_line_for_each_open_bug():
    readme = (REPOSITORY_ROOT / "README.md").read_text()
    listed_names = re.findall(r"^\| .*\[details\]\(journal/bugs/([^)]+)\)", readme, re.MULTILINE)
    assert sorted(listed_names) == sorted(read_open_bugs())


def test_each_open_bug_names_an_expected_failure():
    """That is a script of the table, or a test or test file with an expected failure."""
    test_names = {Path(name).name for name, _, _ in EXPECTED_FAILURES}
    for path in REPOSITORY_ROOT.glob("tests/**/*"):
        if path.suffix in (".py", ".cc") and DIRECTORY not in path.parents:
            source = path.read_text()
            if re.search(r"xfail|parametrize_trigger|EXPECT_NONFATAL_FAILURE", source):
                test_names |= {path.stem, *re.findall(r"^def (test_\w+)", source, re.MULTILINE),
                               *re.findall(r"^TEST\w*\(\w+,\s+(\w+)", source, re.MULTILINE)}
    assert [name for name, text in read_open_bugs().items()
            if not test_names & set(re.findall(r"\w+", text))] == []


def test_table_lists_the_scripts_of_the_open_bugs():
    table_names = {name for name, _, _ in EXPECTED_FAILURES}
    paths = [path for path in DIRECTORY.glob("*/*.py") if path.parent.name != "helpers"]
    fixed_names = {SLOW_NODE_SCRIPT, "store/overcommit_full",
                   "history/controller_truncates_witnessed_write",
                   "snapshots/recovery_exposes_partial_import",
                   "history/recovery_prefers_unmarked_lagging_replica"}
    assert table_names | fixed_names == {f"{path.parent.name}/{path.stem}" for path in paths}
    journal_text = "".join(read_open_bugs().values())
    assert table_names == set(re.findall(r"tests/reproductions/(\w+/\w+)\.py", journal_text))
