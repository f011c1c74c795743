"""A cluster of an earlier release is upgraded one process at a time. See docs/upgrading.md."""

import hashlib
import random
import shutil
import subprocess
import time

import pytest

from harness.cluster import JOURNAL_SIZE, MIB
from harness.etcd import read_persistent_keys
from harness.upgrade import (FORMAT_VERSION, RELEASE_0_3, RELEASE_0_4, Upgrade,
                             measure_longest_stall)
from harness.volume import connect

NODES = ["node0", "node1", "node2"]
GATEWAYS = ["gateway0", "gateway1"]
CONTROLLERS = ["controller0", "controller1"]
VOLUME_SIZE = 32 * MIB
NEWER_DISK_FORMAT = f"newer disk format version {FORMAT_VERSION}"


@pytest.fixture(params=[RELEASE_0_3, RELEASE_0_4], ids=["from_0_3", "from_0_4"])
def upgrade(request, new_cluster):
    if not request.param.executable.exists():
        pytest.skip("needs scripts/build-releases.sh")
    upgrade = Upgrade(new_cluster, request.param)
    with upgrade.use_old_release():
        new_cluster.configure(gateways=2, controllers=2)
        new_cluster.start_all()
    return upgrade


@pytest.fixture
def cluster(upgrade):
    return upgrade.cluster


def choose_order(name):
    if name == "nodes_first":
        return NODES + GATEWAYS + CONTROLLERS
    if name == "nodes_last":
        return CONTROLLERS + GATEWAYS + NODES
    seed = random.randrange(1 << 32)
    order = random.Random(seed).sample(NODES + GATEWAYS + CONTROLLERS, 7)
    print(f"seed {seed}: {order}")
    return order


def wait_until_working(volumes, loads):
    for volume, load in zip(volumes, loads):
        load.wait_for_writes(MIB)
        volume.wait_until_healthy()


def wait_for_leader(cluster):
    return cluster.wait_until(lambda: cluster.get_status()["controller"], "a controller leads")


def get_other_controller(name):
    return CONTROLLERS[1 - CONTROLLERS.index(name)]


def hash_store(cluster, node):
    """Covers the header and the journal, which every start of a store changes."""
    with cluster.get_store_path(node).open("rb") as store:
        return hashlib.sha256(store.read(MIB + JOURNAL_SIZE)).digest()


def erase_etcd(cluster):
    cluster.kill("etcd0")
    shutil.rmtree(cluster.directory / "etcd0" / "data")


def rebuild_catalog(cluster):
    def has_volume():
        cluster.run("catalog", "rebuild", check=False)
        return cluster.run("volume", "info", "volume0", check=False).returncode == 0

    cluster.wait_until(has_volume, "the catalog is rebuilt")


@pytest.mark.parametrize("order_name, stop_method", [("nodes_first", "stop"), ("random", "stop"),
                                                     ("nodes_last", "kill")])
def test_cluster_is_upgraded_under_load(upgrade, cluster, create_volume, directory, order_name,
                                        stop_method):
    volumes = [create_volume(f"volume{index}", VOLUME_SIZE) for index in range(2)]
    socket_path = cluster.directory / "gateway1" / "vhost" / "volume1.sock"
    upgrade.run_old("volume", "attach-args", "volume1", "--gateway", "gateway1")
    loads = [volumes[0].start_load(depth=4),
             volumes[1].history.start_load([f"vhost-user:{socket_path}"], depth=4)]
    wait_until_working(volumes, loads)
    order = choose_order(order_name)
    for index, name in enumerate(order):
        upgrade.assert_old_version()
        releases = upgrade.get_releases()
        for server in NODES + GATEWAYS + order[:index]:
            is_new = server in order[:index]
            expected_release = upgrade.new_release if is_new else upgrade.old_release.name
            assert releases[server] == expected_release, releases
        getattr(cluster, stop_method)(name)
        cluster.start(name)
        assert "for a lease to end" not in cluster.read_log(name)
        wait_until_working(volumes, loads)
    upgrade.wait_for_switch(NODES)
    wait_until_working(volumes, loads)

    status = upgrade.get_format()
    assert status["blockers"] == status["waiting_features"] == []
    assert upgrade.get_releases() == dict.fromkeys(order, upgrade.new_release)
    for volume in volumes:
        volume.history.stop_loads()
    stalls = [measure_longest_stall(path) for path in directory.glob("*/history/*.progress")]
    print(f"longest stall: {max(stalls):.2f} s")
    for volume in volumes:
        volume.check_promises()


@pytest.mark.parametrize("new_servers", [["node0", "gateway0", *CONTROLLERS], ["node1", "node2"]],
                         ids=["new_controllers", "old_controllers"])
def test_mixed_releases_repair_and_administer_volumes(upgrade, cluster, create_volume, new_servers):
    volume = create_volume(size=VOLUME_SIZE)
    load = volume.start_load(depth=4)
    upgrade.restart_new(*new_servers)
    volume.wait_until_healthy()

    for node in ("node0", "node1"):  # One of each release replays, resyncs and is replaced.
        start_node = cluster.start if node in new_servers else upgrade.start_old
        for missed_bytes, loses_disk in ((MIB, False), (2 * JOURNAL_SIZE, False), (MIB, True)):
            cluster.kill(node)
            load.wait_for_writes(missed_bytes)
            if loses_disk:
                cluster.get_store_path(node).unlink()
            start_node(node)
            volume.wait_until_healthy()

    for name, run, run_other in (("by-old", upgrade.run_old, cluster.run),
                                 ("by-new", cluster.run, upgrade.run_old)):
        run("volume", "create", name, "--size", MIB)
        run("volume", "set", name, "--iops", 5000)
        run_other("volume", "resize", name, "--size", 2 * MIB)
        run("volume", "resize", name, "--size", 3 * MIB)
        for gateway in GATEWAYS:
            with connect(run("volume", "uri", name, "--gateway", gateway).stdout.strip()) as handle:
                handle.pwrite(gateway.encode(), 3 * MIB - 512)
                assert handle.pread(len(gateway), 3 * MIB - 512) == gateway.encode()
        run("volume", "verify", name)
        cluster.wait_until(lambda: run_other("volume", "delete", name, "--yes",
                                             check=False).returncode == 0, f"{name} is deleted")
    upgrade.assert_old_version()
    volume.check_promises(disk_was_damaged=True)


def test_each_process_can_return_to_the_old_release_before_the_switch(upgrade, cluster,
                                                                      create_volume):
    volume = create_volume(size=VOLUME_SIZE)
    load = volume.start_load(depth=4)
    servers = CONTROLLERS + ["gateway0"] + NODES
    for name in servers:
        upgrade.restart_new(name)
        wait_until_working([volume], [load])
    upgrade.assert_held_back(f"gateway gateway1 runs release {upgrade.old_release.name}")
    for name in servers:
        cluster.kill(name)
        upgrade.start_old(name)
        wait_until_working([volume], [load])
    upgrade.assert_old_version()
    volume.check_promises()


def test_removed_old_controller_never_leads_after_the_switch(upgrade, cluster):
    old_controller = wait_for_leader(cluster)
    new_controller = get_other_controller(old_controller)
    cluster.pause(old_controller)
    upgrade.restart_new(new_controller, *NODES, *GATEWAYS)
    upgrade.wait_for_blockers(f"controller {old_controller} is down")
    cluster.run("controller", "remove", old_controller)
    upgrade.wait_for_switch(NODES)
    log = cluster.read_log(old_controller)
    cluster.stop(new_controller)
    cluster.resume(old_controller)
    cluster.wait_until(lambda: "no longer leads" in cluster.read_log(old_controller)[len(log):],
                       "the old controller has stopped leading")
    time.sleep(3)
    assert cluster.get_status()["controller"] is None
    cluster.start(new_controller)
    assert wait_for_leader(cluster) == new_controller


def test_down_process_holds_the_switch_back_until_it_is_removed(upgrade, cluster):
    old_leader = wait_for_leader(cluster)
    upgrade.restart_new(get_other_controller(old_leader), *NODES, "gateway0")
    cluster.stop(old_leader, "gateway1")
    upgrade.wait_for_blockers(f"controller {old_leader} is down", "gateway gateway1 is down")
    assert upgrade.get_format()["waiting_features"] != []

    refusal = cluster.run("controller", "remove", get_other_controller(old_leader), check=False)
    assert refusal.returncode == 1 and "is running" in refusal.stderr, refusal
    cluster.run("controller", "remove", old_leader)
    upgrade.assert_held_back("gateway gateway1 is down")
    cluster.run("gateway", "remove", "gateway1")
    upgrade.wait_for_switch(NODES)


def test_old_node_that_registers_after_the_switch_gets_no_replica(upgrade, cluster):
    cluster.pause("node2")
    upgrade.restart_new(*CONTROLLERS, *GATEWAYS, "node0", "node1")
    upgrade.wait_for_blockers("node node2 is down")
    cluster.run("node", "remove", "node2")
    upgrade.wait_for_switch(["node0", "node1"])
    cluster.resume("node2")
    cluster.wait_until(lambda: f"node node2 runs release {upgrade.old_release.name}, which is too "
                       "old" in cluster.run("status").stdout, "the store of node2 counts as failed")
    assert cluster.run("volume", "create", "vm1", "--size", "1M", check=False).returncode == 1
    upgrade.restart_new("node2")
    cluster.run("volume", "create", "vm1", "--size", "1M")


def test_old_release_is_refused_after_the_switch(upgrade, cluster, create_volume):
    volume = create_volume(size=VOLUME_SIZE)
    volume.write_and_detach(MIB)
    upgrade.restart_new(*upgrade.list_servers())
    upgrade.wait_for_switch(NODES)
    cluster.stop(*upgrade.list_servers())
    keys = read_persistent_keys(cluster)
    store_hash = hash_store(cluster, "node0")

    servers = [[role, "--config", cluster.get_config_path(f"{role}0")]
               for role in ("controller", "node", "gateway")]
    for command in [*servers, ["volume", "create", "vm1", "--size", "1M"],
                    ["volume", "delete", "volume0", "--yes"], ["node", "drain", "node0"],
                    ["gateway", "remove", "gateway0"], ["catalog", "rebuild"], ["status"]]:
        result = upgrade.run_old(*command, check=False)
        assert result.returncode == 1, result
        assert f"record version {FORMAT_VERSION}" in result.stderr, result
    result = upgrade.run_old("node", "format", cluster.get_store_path("node0"),
                             "--config", cluster.get_config_path("node0"), check=False)
    assert result.returncode == 1 and NEWER_DISK_FORMAT in result.stderr, result
    assert read_persistent_keys(cluster) == keys
    assert hash_store(cluster, "node0") == store_hash
    cluster.start(*upgrade.list_servers())
    volume.check_promises()


def test_old_command_that_runs_during_the_switch_is_refused(upgrade, cluster, directory):
    log_path = directory / "import.log"
    command = [upgrade.old_release.executable, "--config", cluster.get_config_path(), "volume",
               "import", "vm1", "-", "--size", "16M"]
    with log_path.open("wb") as log, subprocess.Popen(command, stdin=subprocess.PIPE,
                                                      stderr=log) as importer:
        try:
            importer.stdin.write(b"a" * 15 * MIB)
            importer.stdin.flush()
            upgrade.restart_new(*upgrade.list_servers())
            upgrade.wait_for_switch(NODES)
            importer.stdin.write(b"b" * MIB)
            importer.stdin.close()
            cluster.wait_until(lambda: "upgrade the client" in log_path.read_text(),
                               "the import logs the stores' refusal")
        finally:
            importer.kill()
    assert "import incomplete" in cluster.run("volume", "list").stdout
    cluster.run("volume", "delete", "vm1", "--yes")


@pytest.mark.parametrize("has_snapshot", [True, False], ids=["restored", "lost"])
def test_switch_outlasts_etcd_while_a_node_is_down(upgrade, cluster, create_volume, directory,
                                                   has_snapshot):
    volume = create_volume(size=VOLUME_SIZE)
    volume.write_and_detach(MIB)
    data_directory = cluster.directory / "etcd0" / "data"
    cluster.stop("etcd0")
    shutil.copytree(data_directory, directory / "backup")
    cluster.start("etcd0")
    upgrade.restart_new(*upgrade.list_servers())
    upgrade.wait_for_switch(NODES)

    cluster.stop("node2", *CONTROLLERS)
    erase_etcd(cluster)
    if has_snapshot:
        shutil.copytree(directory / "backup", data_directory)
    cluster.start("etcd0")
    upgrade.start_old("controller1")  # etcd admits it now, and the stores do not.
    store_hash = hash_store(cluster, "node2")
    result = upgrade.run_old("node", "--config", cluster.get_config_path("node2"), check=False)
    assert result.returncode == 1 and NEWER_DISK_FORMAT in result.stderr, result
    assert hash_store(cluster, "node2") == store_hash
    if has_snapshot:
        result = upgrade.run_old("volume", "resize", "volume0", "--size", "1G", check=False)
        assert result.returncode == 1, result

    cluster.start("controller0")
    upgrade.wait_for_switch(NODES)
    assert wait_for_leader(cluster) == "controller0"
    cluster.start("node2")
    rebuild_catalog(cluster)
    assert volume.get_info()["size_bytes"] == VOLUME_SIZE
    volume.check_promises()


def test_loss_of_etcd_during_the_upgrade_causes_no_switch(upgrade, cluster, create_volume):
    volume = create_volume(size=VOLUME_SIZE)
    volume.write_and_detach(MIB)
    upgrade.restart_new(*CONTROLLERS, *GATEWAYS, "node0", "node1")
    cluster.stop(*CONTROLLERS)
    erase_etcd(cluster)
    cluster.start("etcd0", *CONTROLLERS)
    upgrade.assert_held_back(f"node node2 runs release {upgrade.old_release.name}")
    rebuild_catalog(cluster)
    upgrade.restart_new("node2")
    upgrade.wait_for_switch(NODES)
    volume.check_promises()


def test_stopped_dev_directory_starts_with_either_release_and_switches(upgrade, cluster,
                                                                       create_volume):
    volume = create_volume(size=VOLUME_SIZE)
    volume.write_and_detach(MIB)
    cluster.stop(*reversed(cluster.list_processes()))
    cluster.run_dev("up", "--no-start")
    with upgrade.use_old_release():
        cluster.start_all()
    volume.write_and_detach(MIB)
    cluster.stop(*reversed(cluster.list_processes()))
    cluster.start_all()
    upgrade.wait_for_switch(NODES)
    volume.check_promises()


def test_new_cluster_starts_at_the_newest_version(new_cluster):
    new_cluster.configure()
    new_cluster.start_all()
    upgrade = Upgrade(new_cluster)
    assert upgrade.get_format()["version"] == FORMAT_VERSION
    assert [upgrade.read_store_versions(node) for node in NODES] == [{FORMAT_VERSION}] * 3
    assert (f"Release:     {upgrade.new_release}: controller0, node0, node1, node2, gateway0\n"
            in new_cluster.run("status").stdout)
