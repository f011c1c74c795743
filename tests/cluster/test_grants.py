"""A confined gateway reaches only the volumes that were granted to it."""

import getpass
import json
import re
import shutil
import socket

import nbd
import pytest

from harness.access import (get_gateway_access, get_grants, issue_confined_gateways, issue_gateway,
                            run_as, start_confined_cluster)
from harness.cluster import BLOCK_SIZE, JOURNAL_SIZE, MIB
from harness.etcd import run_etcdctl
from harness.processes import assert_fails, run_command, start_child
from harness.vhost_user import FrontEnd
from harness.volume import connect

SIZE = 16 * MIB


@pytest.fixture
def cluster(new_cluster):
    return start_confined_cluster(new_cluster)


def grant(cluster, volume, gateway):
    cluster.run("volume", "grant", volume.name, "--to", gateway)


def assert_refused(volume, gateway):
    assert_fails(run_command("qemu-io", "-f", "raw", "-c", "read 0 512", volume.get_uri(gateway),
                             check=False), f"walbd volume grant {volume.name} --to {gateway}")


def list_visible_volumes(cluster, gateway):
    status = json.loads(run_as(cluster, gateway, "status", "--json").stdout)
    return [volume["name"] for volume in status["volumes"]]


def read_data(volume, gateway):
    with connect(volume.get_uri(gateway)) as handle:
        return handle.pread(4, 0)


def write_data(volume, gateway, data):
    with connect(volume.get_uri(gateway)) as handle:
        handle.pwrite(data, 0)


def test_gateways_that_were_issued_offline_start_without_any_command(new_cluster):
    new_cluster.configure(gateways=2)
    issue_confined_gateways(new_cluster)
    (new_cluster.directory / "certificates.txt").unlink()  # Only the controller's copy remains.
    new_cluster.start(*new_cluster.list_processes())
    assert get_gateway_access(new_cluster) == {"gateway0": "confined", "gateway1": "confined"}


def test_any_command_enrolls_a_gateway_that_the_controller_does_not_know(cluster):
    cluster.stop("gateway1", "controller0")
    cluster.run("cluster", "revoke", "gateway1")
    issue_gateway(cluster, "gateway1", "--offline", "--all-volumes")
    (cluster.directory / "controller0/certificates.txt").unlink()
    cluster.run("volume", "list")
    cluster.start("gateway1")
    assert get_gateway_access(cluster) == {"gateway0": "confined", "gateway1": "all-volumes"}
    assert "Trusted:     gateway1\n" in cluster.run("status").stdout


@pytest.mark.sanitize
def test_gateway_reaches_only_its_own_volumes(cluster, create_volume, directory):
    own, other = create_volume("own", SIZE), create_volume("other", SIZE)
    grant(cluster, own, "gateway0")
    grant(cluster, other, "gateway1")
    write_data(own, "gateway0", b"mine")
    write_data(other, "gateway1", b"text")
    assert get_grants(cluster, "own") == ["gateway0"]
    assert "granted to gateway0" in cluster.run("volume", "info", "own").stdout
    assert_refused(other, "gateway0")
    listing = run_command("nbdinfo", "--list", own.get_uri().replace("/own?", "/?")).stdout
    assert 'export="own"' in listing and "other" not in listing

    # These commands talk to the stores themselves, so no gateway's check protects the volume.
    assert run_as(cluster, "gateway0", "volume", "export", "own", directory / "own").returncode == 0
    assert (directory / "own").read_bytes()[:4] == b"mine"
    assert_fails(run_as(cluster, "gateway0", "volume", "export", "other", directory / "other"),
                 "not granted")
    assert not (directory / "other").exists()
    for arguments in (["attach", "other", "--to", "gateway0"], ["detach", "other", "--force"],
                      ["takeover", "other", "--to", "gateway0", "--yes"], ["info", "other"],
                      ["attach", "own", "--to", "gateway1"]):
        assert_fails(run_as(cluster, "gateway0", "volume", *arguments), "an administrator's")
    assert list_visible_volumes(cluster, "gateway0") == ["own"]
    assert get_grants(cluster, "other") == ["gateway1"]
    assert read_data(other, "gateway1") == b"text"


def test_hypervisor_needs_only_its_gateways_certificate(cluster, create_volume):
    volume = create_volume(size=SIZE)
    grant(cluster, volume, "gateway1")
    assert not list((cluster.directory / "gateway1").glob("layout-key.pem"))
    assert run_as(cluster, "gateway1", "volume", "uri", volume.name).stdout.strip() == (
        volume.get_uri("gateway1"))
    assert cluster.run("volume", "uri", volume.name).stdout.strip() == volume.get_uri("gateway1")
    for front_end in ("nbd", "vhost-user"):
        result = run_as(cluster, "gateway1", "volume", "attach-args", volume.name, "--front-end",
                        front_end)
        assert result.returncode == 0 and "/gateway1/" in result.stdout, result
    assert f"walbd volume grant {volume.name} --to gateway0" in (
        run_as(cluster, "gateway0", "volume", "uri", volume.name).stderr)


def test_detach_of_a_handover_destination_needs_force(cluster, create_volume):
    volume = create_volume(size=SIZE)
    cluster.run("volume", "handover", "start", volume.name, "--to", "gateway1")
    with connect(volume.get_uri("gateway1")) as handle:
        for arguments in ([], ["--from", "gateway1"]):
            assert_fails(cluster.run("volume", "detach", volume.name, *arguments, check=False),
                         "is being handed over to gateway1")
        assert handle.pread(4, 0) == bytes(4)
    cluster.run("volume", "handover", "end", volume.name)
    cluster.run("volume", "detach", volume.name)
    assert get_grants(cluster, volume.name) == []


@pytest.mark.sanitize
def test_detach_ends_an_open_session_only_by_force(cluster, create_volume):
    volume = create_volume(size=SIZE)
    assert_fails(cluster.run("volume", "attach", volume.name, "--to", "gatewya0", check=False),
                 "gateway gatewya0 does not exist")
    for gateway in ("gateway0", "gateway1"):
        grant(cluster, volume, gateway)
    handle = nbd.NBD()
    handle.connect_uri(volume.get_uri("gateway0"))
    handle.pwrite(b"kept", 0)
    for arguments in ([], ["--from", "gateway0"]):
        assert_fails(cluster.run("volume", "detach", volume.name, *arguments, check=False),
                     "pass --force")
    cluster.run("volume", "detach", volume.name, "--from", "gateway1")
    assert get_grants(cluster, volume.name) == ["gateway0"]
    assert handle.pread(4, 0) == b"kept"

    cluster.run("volume", "detach", volume.name, "--force")
    with pytest.raises(nbd.Error):
        handle.pwrite(b"late", 0)
    assert_refused(volume, "gateway0")
    grant(cluster, volume, "gateway1")
    assert read_data(volume, "gateway1") == b"kept"
    cluster.run("volume", "detach", volume.name)
    assert get_grants(cluster, volume.name) == []


def test_detach_is_refused_while_a_vm_is_recorded(cluster, create_volume):
    volume = create_volume(size=SIZE)
    grant(cluster, volume, "gateway0")
    arguments = run_as(cluster, "gateway0", "volume", "attach-args", volume.name).stdout
    front_end = FrontEnd(re.search(r"path=([^,]+)", arguments)[1], BLOCK_SIZE)
    front_end.write(0, BLOCK_SIZE)
    cluster.kill("gateway0")
    assert_fails(cluster.run("volume", "detach", volume.name, check=False), "VM process")
    assert get_grants(cluster, volume.name) == ["gateway0"]
    cluster.run("volume", "detach", volume.name, "--from", "gateway0", "--force")
    assert not volume.get_info()["holders"] and get_grants(cluster, volume.name) == []
    front_end.close()


@pytest.mark.sanitize
def test_confined_gateway_keeps_its_volume_through_repairs(cluster, create_volume):
    volume = create_volume()
    grant(cluster, volume, "gateway0")
    load = volume.start_load()
    cluster.kill("node1")
    load.wait_for_writes(2 * JOURNAL_SIZE)
    cluster.start("node1")
    volume.wait_until_healthy()
    cluster.kill("node2")
    cluster.get_store_path("node2").unlink()
    cluster.start("node2")
    grant(cluster, volume, "gateway1")
    cluster.run("volume", "detach", volume.name, "--from", "gateway1")
    volume.wait_until_healthy()
    load.wait_for_writes(MIB)
    assert load.get_counter("session_count") == 1
    volume.check_promises(disk_was_damaged=True)


def test_forced_recovery_keeps_grants_and_is_audited(cluster, create_volume):
    volume = create_volume(size=SIZE)
    grant(cluster, volume, "gateway0")
    write_data(volume, "gateway0", b"data")
    volume.wait_until_healthy()
    cluster.kill("node1", "node2")
    for node in ("node1", "node2"):
        cluster.get_store_path(node).unlink()
    cluster.start("node1", "node2")
    cluster.run("volume", "force-recover", volume.name, "--yes")
    assert "): force-recover volume volume0 from" in cluster.run("cluster", "audit").stdout
    assert read_data(volume, "gateway0") == b"data"
    assert_refused(volume, "gateway1")


@pytest.mark.parametrize("command", [["handover", "start"], ["takeover", "--yes"]],
                         ids=["handover", "takeover"])
def test_moving_a_volume_moves_its_grant(cluster, create_volume, command):
    volume = create_volume(size=SIZE)
    grant(cluster, volume, "gateway0")
    source = nbd.NBD()
    source.connect_uri(volume.get_uri("gateway0"))
    source.pwrite(b"from", 0)
    cluster.run("volume", *command, volume.name, "--to", "gateway1")
    with connect(volume.get_uri("gateway1")) as destination:
        assert destination.pread(4, 0) == b"from"
        destination.pwrite(b"next", 0)
    cluster.wait_until(lambda: list_visible_volumes(cluster, "gateway0") == [],
                       "the stores refuse the source")
    assert list_visible_volumes(cluster, "gateway1") == [volume.name]
    cluster.run("volume", "handover", "end", volume.name)
    assert get_grants(cluster, volume.name) == ["gateway1"]
    assert_refused(volume, "gateway0")


def test_gateway_reads_only_the_keys_that_it_needs(cluster):
    for prefix in ("", "access-policies/", "audit/", "progress/", "publishers/"):
        assert_fails(run_etcdctl(cluster, "gateway0", "get", "--prefix", f"/walbd/{prefix}"),
                     "permission denied")
    assert_fails(run_as(cluster, "gateway0", "cluster", "audit"), "permission denied")
    assert run_as(cluster, "gateway0", "status", "--check").returncode == 0


def test_gateway_cannot_pose_as_another(cluster, create_volume):
    cluster.stop("gateway0")
    with cluster.edit_config("gateway0") as config:
        config["gateway"]["name"] = "gateway1"
    assert_fails(run_as(cluster, "gateway0", "gateway"), "the certificate was issued for gateway0")
    for prefix in ("gateways", "live-gateways", "gateway-reports", "gateway-conflicts"):
        for name in ("gateway1", "gateway00"):
            assert_fails(run_etcdctl(cluster, "gateway0", "put", f"/walbd/{prefix}/{name}", "x"),
                         "permission denied")
    for key in ("certificates/revoked/gateway", "audit/0"):
        assert_fails(run_etcdctl(cluster, "gateway0", "put", f"/walbd/{key}", "x"),
                     "permission denied")

    volume = create_volume(size=SIZE)
    other_record = run_etcdctl(cluster, "gateway0", "get", "--print-value-only",
                               "/walbd/gateways/gateway1").stdout
    for record in ("{", '{"version":99}', other_record.replace("/gateway1/", "/gateway0/")):
        run_etcdctl(cluster, "gateway0", "put", "/walbd/gateways/gateway0", record, check=True)
        assert list(get_gateway_access(cluster)) == ["gateway0", "gateway1"]
        assert cluster.run("volume", "uri", volume.name, "--gateway",
                           "gateway1").stdout.strip() == volume.get_uri("gateway1")


@pytest.mark.parametrize("has_backup", [True, False], ids=["restored", "lost"])
def test_grants_outlast_etcd(cluster, create_volume, directory, has_backup):
    volume = create_volume(size=SIZE)
    grant(cluster, volume, "gateway0")
    write_data(volume, "gateway0", b"data")
    data_directory = cluster.directory / "etcd0" / "data"
    cluster.stop("etcd0")
    shutil.copytree(data_directory, directory / "backup")
    cluster.start("etcd0")
    cluster.run("volume", "detach", volume.name)
    grant(cluster, volume, "gateway1")

    cluster.stop("controller0", "gateway0", "gateway1", "etcd0")
    shutil.rmtree(data_directory)
    if has_backup:
        (directory / "backup").rename(data_directory)
    cluster.start("etcd0")
    if has_backup:
        assert get_grants(cluster, volume.name) == ["gateway0"], "etcd has the ended grant again"
        assert_fails(run_as(cluster, "gateway0", "volume", "export", volume.name, directory / "x"),
                     "not granted")
    cluster.start("controller0", "gateway0", "gateway1")

    def has_current_grants():
        cluster.run("catalog", "rebuild", check=False)
        return (cluster.run("volume", "info", volume.name, check=False).returncode == 0
                and get_grants(cluster, volume.name) == ["gateway1"])

    cluster.wait_until(has_current_grants, "the record has the grants of the replicas")
    assert read_data(volume, "gateway1") == b"data"
    assert_refused(volume, "gateway0")


def test_audit_log_says_who_did_what(cluster, create_volume):
    cluster.run("cluster", "issue", "admin", "alice", "--dir", cluster.directory)
    volume = create_volume(size=SIZE)
    commands = [
        (["volume", "create", "other", "--size", "1M", "--count", "2"],
         "create volumes other-0 to other-1 of 1048576 bytes"),
        (["volume", "resize", "other-0", "--size", "2M"], "resize volume other-0 to 2097152 bytes"),
        (["volume", "set", "other-0", "--iops", "10"], "change the settings of volume other-0"),
        (["node", "maintenance", "start", "node0"], "start 3600 s of maintenance of node0"),
        (["node", "maintenance", "end", "node0"], "end the maintenance of node0"),
        (["node", "drain", "node0", "--force"], "force the drain of node0"),
        (["node", "undrain", "node0"], "end the drain of node0"),
        (["volume", "attach", "volume0", "--to", "gateway0"],
         "grant volume volume0 to gateway gateway0"),
        (["volume", "takeover", "volume0", "--to", "gateway1", "--yes"],
         "takeover of volume volume0 for gateway gateway1"),
        (["volume", "handover", "end", "volume0"], "end the handover of volume volume0"),
        (["volume", "detach", "volume0", "--force"],
         "detach volume volume0 from all gateways by force"),
        (["volume", "delete", "volume0", "--yes"],
         f"delete volume volume0 (id {volume.get_info()['id']})"),
        (["cluster", "revoke", "gateway0"], "revoke certificate gateway:gateway0:")]
    for arguments, _ in commands:
        assert run_as(cluster, "alice", *arguments).returncode == 0, arguments
    assert run_as(cluster, "alice", "volume", "delete", "volume0", "--yes").returncode == 1

    lines = cluster.run("cluster", "audit").stdout.splitlines()
    assert [line.split("): ")[1] for line in lines[:3]] == [
        "issue gateway certificates for gateway0", "issue gateway certificates for gateway1",
        "issue admin certificates for alice"]
    first_line, *lines = lines[3:]
    assert first_line.endswith(f"): create volume volume0 of {SIZE} bytes")
    assert len(lines) == len(commands), lines
    for line, (_, action) in zip(lines, commands):
        assert f"Z admin alice ({getpass.getuser()}@{socket.gethostname()}" in line
        assert f"): {action}" in line
        cluster.wait_until(lambda: f"audit: {line}" in cluster.read_log("controller0"),
                           "the controller logs the line")


def test_interrupted_and_failed_commands_are_audited(cluster, create_volume, executable):
    def read_audit_log():
        return cluster.run("cluster", "audit").stdout

    volume = create_volume(size=SIZE)
    cluster.run("volume", "handover", "start", volume.name, "--to", "gateway0")
    assert_fails(cluster.run("volume", "delete", volume.name, "--yes", check=False), "handover")
    assert re.search(r"delete volume volume0 .* \(failed: .*handover", read_audit_log())

    cluster.pause("node0", "node1", "node2")
    with start_child([executable, "volume", "delete", volume.name, "--yes", "--force",
                      "--config", cluster.get_config_path()]) as command:
        cluster.wait_until(lambda: "by force" in read_audit_log(), "the deletion has started")
        command.kill()
    assert re.search(r"delete volume volume0 .* by force \(not confirmed: started\)",
                     read_audit_log())
