"""`catalog backup` and `catalog restore`, and what an unconfirmed catalog permits."""

import json
import shutil
from concurrent.futures import ThreadPoolExecutor

import nbd
import pytest

from harness.access import issue_confined_gateways
from harness.attachments import on_nbd, on_vhost_user
from harness.cluster import BLOCK_SIZE, MIB, NODES
from harness.etcd import read_persistent_keys
from harness.scripted_vm import get_start_error
from harness.volume import connect
from test_conflicting_layouts import back_up_etcd, restore_etcd


def erase_etcd(cluster):
    cluster.kill("etcd0")
    shutil.rmtree(cluster.directory / "etcd0" / "data")
    cluster.start("etcd0")


def erase_controller_epoch(cluster):
    """As if the stopped controller0 were installed on a new machine."""
    [path] = (cluster.directory / "controller0").glob("controller-epoch-*")
    path.unlink()


def list_volume_names(cluster):
    return [volume["name"] for volume in cluster.get_status()["volumes"]]


def get_catalog(cluster):
    return cluster.get_status()["catalog"]


def list_member_nodes(volume):
    return [replica["node"] for replica in volume.get_info()["replicas"]]


def write_block(volume, character):
    with connect(volume.get_uri()) as handle:
        handle.pwrite(character * BLOCK_SIZE, 0)
    volume.wait_until_healthy()


def read_character(volume, gateway="gateway0"):
    with connect(volume.get_uri(gateway)) as handle:
        return handle.pread(BLOCK_SIZE, 0)[:1]


def count_replicas(cluster):
    return sum(node["stores"][0]["replica_count"] for node in cluster.get_status()["nodes"])


def test_restore_brings_a_backup_up_to_date(cluster, create_volume, directory):
    volume = create_volume(size=MIB)
    cluster.run("volume", "create", "deleted", "--size", "1M")
    backup = directory / "catalog.backup"
    assert "with 2 volumes" in cluster.run("catalog", "backup", backup).stdout
    cluster.run("volume", "delete", "deleted", "--yes")
    cluster.run("volume", "create", "later", "--size", "1M")
    write_block(volume, b"a")
    cluster.stop("controller0")
    erase_etcd(cluster)

    result = cluster.run("catalog", "restore", backup)
    assert "Restored 2 of the backup's 2 volumes" in result.stdout
    assert "is deleted again" in result.stdout
    assert list_volume_names(cluster) == ["later", volume.name]
    assert get_catalog(cluster)["confirmed"]
    assert "restore the catalog" in cluster.run("cluster", "audit").stdout
    cluster.start("controller0")
    assert read_character(volume) == b"a"

    # A restore into an intact etcd takes nothing back.
    assert "Restored 0 of" in cluster.run("catalog", "restore", backup).stdout
    assert list_volume_names(cluster) == ["later", volume.name]


def test_bad_files_are_refused_and_change_nothing(cluster, directory):
    def assert_refused(command, path, cause):
        result = cluster.run("catalog", command, path, check=False)
        assert result.returncode == 1 and cause in result.stderr, result.stderr

    cluster.run("volume", "create", "volume0", "--size", "1M")
    backup, bad_file = directory / "catalog.backup", directory / "bad"
    cluster.run("catalog", "backup", backup)
    content = backup.read_bytes()
    assert_refused("backup", backup, "exists")
    assert_refused("backup", directory / "missing" / "file", "No such file")
    assert_refused("restore", bad_file, "No such file")
    assert_refused("restore", directory, "not a file of `walbd catalog backup`")
    for bad_content, cause in [(b"", "not a file of"), (b"[cluster]\n", "not a file of"),
                               (content[:-40], "truncated or damaged"),
                               (content.replace(b"volume0", b"volume1"), "truncated or damaged")]:
        bad_file.write_bytes(bad_content)
        assert_refused("restore", bad_file, cause)
    with cluster.edit_config() as config:
        cluster_id, config["cluster"]["id"] = config["cluster"]["id"], "00000000000000c1"
    assert_refused("restore", backup, f"it is of cluster {cluster_id}")
    with cluster.edit_config() as config:
        config["cluster"]["id"] = cluster_id
    assert backup.read_bytes() == content
    assert not any("unconfirmed" in key for key in read_persistent_keys(cluster))


@pytest.mark.cluster_options(nodes=4)
@pytest.mark.parametrize("etcd_fault", ["restore", "loss"])
def test_deleted_volume_stays_deleted(cluster, directory, etcd_fault):
    cluster.run("volume", "create", "volume0", "--size", "1M")
    info = json.loads(cluster.run("volume", "info", "volume0", "--json").stdout)
    absent_nodes = [replica["node"] for replica in info["replicas"][1:]]
    back_up_etcd(cluster, directory / "backup")
    cluster.stop("controller0", *absent_nodes)
    deletion = cluster.run("volume", "delete", "volume0", "--yes", "--ignore-unreachable")
    assert "pending" not in deletion.stdout
    if etcd_fault == "restore":
        restore_etcd(cluster, directory / "backup")
    else:
        erase_etcd(cluster)
    cluster.start("controller0", *absent_nodes)
    cluster.wait_until(lambda: len(cluster.get_status()["nodes"]) == 4
                       and count_replicas(cluster) == 0, "the replicas are deleted")
    cluster.wait_until(lambda: cluster.run("catalog", "rebuild", check=False).returncode == 0,
                       "every store answers")
    assert list_volume_names(cluster) == []


def test_deletion_that_reaches_no_store_is_pending_until_the_nodes_return(cluster):
    nodes = ("node0", "node1", "node2")
    cluster.run("volume", "create", "volume0", "--size", "1M")
    cluster.stop(*nodes)
    deletion = cluster.run("volume", "delete", "volume0", "--yes", "--ignore-unreachable", "--json")
    assert json.loads(deletion.stdout)[0]["pending"]
    assert "Pending deletions: 1 (volume0)" in cluster.run("status").stdout
    cluster.start(*nodes)
    cluster.wait_until(lambda: not get_catalog(cluster)["pending_deletions"],
                       "the deletion is complete")


@pytest.mark.cluster_options(nodes=4)
def test_vm_reconnects_while_the_catalog_is_unconfirmed(cluster, hosts, directory):
    vm = hosts.start_owner()
    [absent_node] = {f"node{index}" for index in range(4)} - set(list_member_nodes(hosts.volume))
    cluster.run("volume", "create", "other", "--size", "1M")
    cluster.run("volume", "create", "deleted", "--size", "1M")
    cluster.stop(absent_node)
    back_up_etcd(cluster, directory / "backup")
    cluster.run("volume", "delete", "deleted", "--yes")
    restore_etcd(cluster, directory / "backup")
    cluster.wait_until(lambda: "deleted" not in list_volume_names(cluster),
                       "the deletion is repeated")
    status = cluster.run("status").stdout
    assert f"stores of {absent_node} do not answer" in status and "catalog rebuild" in status
    assert cluster.get_status()["health"] == "degraded"

    cluster.kill("gateway0")
    cluster.start("gateway0")
    assert vm.read(0) == "a"
    vm.write(0, "b")
    for command in [("volume", "delete", "other", "--yes"),
                    ("volume", "export", "other", directory / "image"),
                    ("catalog", "backup", directory / "catalog.backup")]:
        assert "unconfirmed" in cluster.run(*command, check=False).stderr, command
    cluster.start(absent_node)
    cluster.wait_until_catalog_is_confirmed()


@on_vhost_user
@pytest.mark.cluster_options(nodes=4, gateways=2)
def test_saved_vm_is_restored_only_once_the_catalog_is_confirmed(cluster, hosts, directory):
    state = hosts.save_and_kill_vm(hosts.start_owner())
    hosts.wait_until_free()
    [absent_node] = {f"node{index}" for index in range(4)} - set(list_member_nodes(hosts.volume))
    arguments = hosts.get_arguments("gateway1")
    cluster.run("catalog", "backup", directory / "backup")
    cluster.stop(absent_node)
    cluster.run("catalog", "restore", directory / "backup", check=False)
    assert not get_catalog(cluster)["confirmed"]
    get_start_error([*arguments, "-incoming", "defer"])
    assert "or the catalog is unconfirmed" in cluster.read_log("gateway1")

    cluster.start(absent_node)
    cluster.wait_until_catalog_is_confirmed()
    assert hosts.restore_vm(state, "gateway1").read(0) == "a"


@pytest.mark.cluster_options(nodes=5, gateways=2)
def test_gateway_alone_notices_a_restore(cluster, create_volume, directory):
    volume = create_volume(size=MIB)
    write_block(volume, b"a")
    discarded_nodes = list_member_nodes(volume)[1:]
    witnesses = [f"node{index}" for index in range(5) if f"node{index}" not in discarded_nodes]
    cluster.stop("gateway1", *discarded_nodes)
    back_up_etcd(cluster, directory / "backup")
    cluster.run("volume", "force-recover", volume.name, "--client-stopped", "--yes")
    write_block(volume, b"b")
    cluster.kill("gateway0", *witnesses)
    restore_etcd(cluster, directory / "backup")
    cluster.start("gateway0", "gateway1", *discarded_nodes)
    cluster.wait_until(lambda: not get_catalog(cluster)["confirmed"], "gateway0 reports the loss")
    with ThreadPoolExecutor() as executor:
        for attempt in [executor.submit(read_character, volume, gateway)
                        for gateway in ("gateway0", "gateway1")]:
            assert isinstance(attempt.exception(), nbd.Error), attempt.result()
    cluster.start(*witnesses)
    cluster.wait_until_catalog_is_confirmed()
    assert read_character(volume) == b"b"


class OutdatedReadError(AssertionError):
    """A read has returned content that a forced recovery had replaced."""


@pytest.mark.xfail(raises=OutdatedReadError, strict=True,
                   reason="journal/bugs/known6a_restore_after_recovery.md")
@pytest.mark.cluster_options(nodes=5, gateways=2)
def test_restore_that_no_running_process_can_see(cluster, create_volume, directory):
    volume = create_volume(size=MIB)
    write_block(volume, b"a")
    discarded_nodes = list_member_nodes(volume)[1:]
    witnesses = [f"node{index}" for index in range(5) if f"node{index}" not in discarded_nodes]
    cluster.stop("gateway1", *discarded_nodes)
    back_up_etcd(cluster, directory / "backup")
    cluster.run("volume", "force-recover", volume.name, "--client-stopped", "--yes")
    write_block(volume, b"b")
    cluster.stop("controller0", "gateway0", *witnesses)
    erase_controller_epoch(cluster)
    restore_etcd(cluster, directory / "backup")
    cluster.start("controller0", "gateway1", *discarded_nodes)
    with connect(volume.get_uri("gateway1")) as handle:
        first_character = handle.pread(BLOCK_SIZE, 0)[:1]
        handle.pwrite(b"c" * BLOCK_SIZE, 0)

    cluster.start("gateway0", *witnesses)
    kept = cluster.wait_until(lambda: get_catalog(cluster)["kept_replicas"], "the fork is reported")
    assert read_character(volume) == b"b"
    cluster.wait_until(lambda: volume.get_info()["owner"] is None, "the client has detached")
    cluster.run("volume", "force-recover", volume.name, "--from", kept[0]["id"], "--yes",
                "--client-stopped")
    assert read_character(volume) == b"c"
    if first_character != b"b":
        raise OutdatedReadError(first_character)


@pytest.mark.cluster_options(nodes=5)
def test_reused_name_does_not_lead_to_the_deleted_volume_after_a_restore(cluster, directory):
    def connect_to_volume():
        return connect(cluster.run("volume", "uri", "disk").stdout.strip())

    cluster.run("volume", "create", "disk", "--size", "1M")
    info = json.loads(cluster.run("volume", "info", "disk", "--json").stdout)
    absent_nodes = [replica["node"] for replica in info["replicas"][1:]]
    with connect_to_volume() as handle:
        handle.pwrite(b"a" * BLOCK_SIZE, 0)
    back_up_etcd(cluster, directory / "backup")
    cluster.stop(*absent_nodes)
    cluster.run("volume", "delete", "disk", "--yes", "--force", "--ignore-unreachable")
    cluster.run("volume", "create", "disk", "--size", "1M")
    cluster.stop(*(f"node{index}" for index in range(5) if f"node{index}" not in absent_nodes))
    restore_etcd(cluster, directory / "backup")
    cluster.start(*absent_nodes)
    cluster.wait_until(lambda: not get_catalog(cluster)["confirmed"], "controller0 reports it")
    with pytest.raises(nbd.Error), connect_to_volume() as handle:
        raise OutdatedReadError(handle.pread(1, 0))


@pytest.mark.parametrize("witness", ["controller0", "gateway0"])
def test_restarted_process_notices_a_lost_deletion(cluster, create_volume, directory, witness):
    volume = create_volume(size=MIB)
    write_block(volume, b"a")
    cluster.wait_until(lambda: get_catalog(cluster)["epoch"], "the controller has opened an epoch")
    back_up_etcd(cluster, directory / "backup")
    cluster.stop(*NODES)
    cluster.run("volume", "delete", volume.name, "--yes", "--force", "--ignore-unreachable")
    epoch = f"{get_catalog(cluster)['epoch']:x}"
    cluster.wait_until(lambda: [path.read_text().split()[1] for path in (
        cluster.directory / witness).glob("*-epoch-*0")] == [epoch], f"{witness} saves the epoch")
    cluster.stop("controller0", "gateway0")
    restore_etcd(cluster, directory / "backup")
    cluster.start(witness)
    cluster.wait_until(lambda: not get_catalog(cluster)["confirmed"], f"{witness} reports the loss")


@pytest.mark.parametrize("is_granted", [True, pytest.param(False, marks=pytest.mark.xfail(
    raises=OutdatedReadError, strict=True,
    reason="journal/bugs/known6a_restore_after_recovery.md"))])
def test_report_of_a_confined_gateway_holds_attaches(new_cluster, directory, is_granted):
    cluster = new_cluster
    cluster.configure(nodes=5, gateways=2)
    issue_confined_gateways(cluster)
    cluster.start(*cluster.list_processes())
    cluster.run("volume", "create", "disk", "--size", "1M")
    cluster.run("volume", "attach", "disk", "--to", "gateway1")
    if is_granted:
        cluster.run("volume", "handover", "start", "disk", "--to", "gateway0")
    uri = cluster.run("volume", "uri", "disk", "--gateway", "gateway1").stdout.strip()
    info = json.loads(cluster.run("volume", "info", "disk", "--json").stdout)
    discarded_nodes = [replica["node"] for replica in info["replicas"][1:]]
    witnesses = [f"node{index}" for index in range(5) if f"node{index}" not in discarded_nodes]
    cluster.stop("gateway1", *discarded_nodes)
    back_up_etcd(cluster, directory / "backup")
    [epoch_path] = (cluster.directory / "gateway0").glob("catalog-epoch-*")
    old_epoch = epoch_path.read_text()
    cluster.run("volume", "force-recover", "disk", "--client-stopped", "--yes")
    cluster.wait_until(lambda: epoch_path.read_text() != old_epoch, "gateway0 sees the recovery")
    cluster.stop("controller0", *witnesses)
    erase_controller_epoch(cluster)
    restore_etcd(cluster, directory / "backup")
    cluster.start("controller0", "gateway1", *discarded_nodes)
    cluster.wait_until(lambda: not get_catalog(cluster)["confirmed"], "gateway0 reports the loss")
    with pytest.raises(nbd.Error), connect(uri):
        raise OutdatedReadError("gateway1 has attached the discarded replicas")


@pytest.mark.cluster_options(nodes=5, gateways=2)
@on_nbd
def test_vm_that_a_recovery_fenced_stays_fenced_after_a_restore(cluster, hosts, directory):
    fenced_vm = hosts.start_owner("gateway1")
    hosts.volume.wait_until_healthy()
    discarded_nodes = list_member_nodes(hosts.volume)[1:]
    witnesses = [f"node{index}" for index in range(5) if f"node{index}" not in discarded_nodes]
    cluster.run("catalog", "backup", directory / "backup")
    fenced_vm.execute("stop")
    cluster.stop("gateway1", *discarded_nodes)
    hosts.run_volume("force-recover", "--client-stopped", "--yes")
    hosts.start_vm("gateway0").write(0, "b")
    hosts.volume.wait_until_healthy()
    cluster.stop(*witnesses)
    erase_etcd(cluster)
    cluster.run("catalog", "restore", directory / "backup", check=False)
    cluster.start(*discarded_nodes, "gateway1")
    assert not get_catalog(cluster)["confirmed"]

    fenced_vm.execute("cont")
    request = fenced_vm.submit_read(0)
    hosts.assert_refused(fenced_vm, request, reason="the catalog is unconfirmed")
    cluster.start(*witnesses)
    hosts.assert_refused(fenced_vm, request)


@pytest.mark.cluster_options(nodes=6)
@pytest.mark.parametrize("choice", ["from", "discard"])
def test_replicas_that_a_mistaken_recovery_did_not_list_are_kept(cluster, create_volume, directory,
                                                                 choice):
    volume = create_volume(size=MIB)
    write_block(volume, b"a")
    former_nodes = list_member_nodes(volume)
    cluster.stop(former_nodes[0])  # It keeps its replica.
    back_up_etcd(cluster, directory / "backup")
    cluster.run("node", "drain", *former_nodes, "--wait")
    write_block(volume, b"b")
    present_nodes = list_member_nodes(volume)
    cluster.stop(*present_nodes)
    restore_etcd(cluster, directory / "backup")
    cluster.start(former_nodes[0])
    cluster.run("catalog", "rebuild", "--ignore-absent-stores")
    cluster.run("volume", "force-recover", volume.name, "--client-stopped", "--yes")
    assert read_character(volume) == b"a"
    cluster.start(*present_nodes)
    volume.wait_until_healthy()
    kept = get_catalog(cluster)["kept_replicas"]
    assert sorted(replica["node"] for replica in kept) == sorted(present_nodes)
    assert "force-recover NAME --from ID" in cluster.run("status").stdout

    if choice == "from":
        cluster.wait_until(lambda: volume.get_info()["owner"] is None, "the client has detached")
        arguments = ("volume", "force-recover", volume.name, "--from", kept[0]["id"], "--yes")
        assert "--client-stopped" in cluster.run(*arguments, check=False).stderr
        cluster.run(*arguments, "--client-stopped")
    else:
        cluster.run("volume", "discard-kept", volume.name, "--yes")
    cluster.wait_until(lambda: count_replicas(cluster) == 3, "the other replicas are deleted")
    assert read_character(volume) == (b"b" if choice == "from" else b"a")


def test_cluster_without_a_node_is_not_healthy(new_cluster):
    new_cluster.configure()
    new_cluster.start("etcd0", "controller0")
    assert new_cluster.get_status()["health"] == "unavailable"
    assert "no node is registered" in new_cluster.run("status").stdout
