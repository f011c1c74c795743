"""A revoked certificate reaches nothing. See docs/security.md."""

import datetime
import shutil
import ssl

import nbd
import pytest

from harness.access import (copy_credentials, get_gateway_access, get_grants, is_admitted_by_etcd,
                            is_admitted_by_store, run_as, start_cluster_with_legacy_gateways,
                            start_confined_cluster)
from harness.cluster import MIB, NODES
from harness.etcd import run_etcdctl
from harness.processes import assert_fails, run_command
from harness.volume import connect

SIZE = 16 * MIB


@pytest.fixture
def cluster(new_cluster):
    return start_confined_cluster(new_cluster, nbd_tcp=True)


def is_gateway1_refused(cluster, node):
    result = run_command(*cluster.command_prefix, "openssl", "s_client", "-quiet", "-connect",
                         cluster.read_config(node)["node"]["stores"][0]["listen"], "-cert",
                         cluster.directory / "gateway1/cert.pem", "-key",
                         cluster.directory / "gateway1/key.pem", check=False)
    return "certificate revoked" in result.stderr


def assert_locked_out(cluster, holder):
    assert not is_admitted_by_etcd(cluster, holder)
    assert not any(is_admitted_by_store(cluster, holder, node) for node in NODES)


def open_and_write(volume, gateway):
    handle = nbd.NBD()
    handle.connect_uri(volume.get_uri(gateway))
    handle.pwrite(b"kept", 0)
    return handle


def read_validity_days(path):
    text = run_command("openssl", "x509", "-noout", "-enddate", "-in", path).stdout
    expiry = datetime.datetime.fromtimestamp(ssl.cert_time_to_seconds(text.strip().split("=")[1]))
    return round((expiry - datetime.datetime.now()) / datetime.timedelta(days=1))


@pytest.mark.sanitize
@pytest.mark.threads
def test_revocation_ends_open_connections(cluster, create_volume):
    volume, other = create_volume("volume0", SIZE), create_volume("volume1", SIZE)
    cluster.run("volume", "attach", volume.name, "--to", "gateway0")
    cluster.run("volume", "attach", other.name, "--to", "gateway1")
    handle, other_handle = open_and_write(volume, "gateway0"), open_and_write(other, "gateway1")
    assert is_admitted_by_etcd(cluster, "gateway0")
    assert is_admitted_by_store(cluster, "gateway0", "node0")

    assert cluster.run("cluster", "revoke", "gateway0").stdout == "Revoked gateway gateway0\n"
    cookie = handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(b"late")), 0)
    handle.poll(0)
    assert_locked_out(cluster, "gateway0")
    assert get_gateway_access(cluster) == {"gateway0": "revoked", "gateway1": "confined"}
    other_handle.pwrite(b"more", 0)
    cluster.run("volume", "attach", volume.name, "--to", "gateway1")
    with connect(volume.get_uri("gateway1")) as successor:
        assert successor.pread(4, 0) == b"kept"
    handle.poll(0)
    assert not handle.aio_command_completed(cookie)

    cluster.run("cluster", "renew", "--dir", cluster.directory)
    assert_locked_out(cluster, "gateway0")
    assert_fails(cluster.run("cluster", "revoke", "gatewya0", check=False), "no gateway is named")


def test_revoked_gateway_tells_nbd_clients_why_it_refuses_them(cluster, create_volume):
    volume = create_volume(size=SIZE)
    cluster.run("volume", "attach", volume.name, "--to", "gateway0")
    uri = volume.get_uri("gateway0")
    cluster.run("cluster", "revoke", "gateway0")
    assert_fails(run_command("qemu-img", "info", uri, check=False), "certificate is revoked")


def test_removed_gateway_returns_only_with_a_new_certificate(cluster):
    old = copy_credentials(cluster, "gateway1", "old")
    cluster.stop("gateway1")
    cluster.run("gateway", "remove", "gateway1")
    assert_fails(run_as(cluster, "gateway1", "gateway"), "revoked")
    assert list(get_gateway_access(cluster)) == ["gateway0"]

    config = cluster.get_config_path("gateway1").read_text()
    cluster.run("cluster", "issue", "gateway", "gateway1", "--dir", cluster.directory)
    cluster.get_config_path("gateway1").write_text(config)
    cluster.start("gateway1")
    assert get_gateway_access(cluster) == {"gateway0": "confined", "gateway1": "confined"}
    assert_locked_out(cluster, old)


def test_local_cluster_starts_without_its_removed_gateway(cluster):
    cluster.stop("gateway1")
    cluster.run("gateway", "remove", "gateway1")
    cluster.stop("gateway0", "controller0", "node0", "node1", "node2", "etcd0")
    assert "gateway1 is revoked or removed" in cluster.run_dev("up").stdout
    assert list(get_gateway_access(cluster)) == ["gateway0"]

    cluster.run("cluster", "reissue", "gateway1", "--all-volumes", "--dir", cluster.directory)
    cluster.start_all()
    assert get_gateway_access(cluster)["gateway1"] == "all-volumes"


@pytest.mark.root
@pytest.mark.parametrize("restarts", [False, True], ids=["reconnects", "restarts"])
def test_store_that_is_cut_off_is_named(new_cluster, network, create_volume, restarts):
    cluster = new_cluster
    volume = create_volume(size=SIZE)
    network.drop_connection(cluster.base_port, "node2")
    cluster.pause("node2")
    result = cluster.run("cluster", "revoke", "gateway1", check=False)
    cluster.resume("node2")
    assert_fails(result, "of node node2 does not answer")
    assert "node0" not in result.stderr and "node1" not in result.stderr
    cluster.stop("node0")
    volume.write_and_detach(MIB)  # Its quorum includes node2.
    if restarts:
        cluster.kill("node2")
    network.heal()
    cluster.start("node0", *(["node2"] if restarts else []))
    cluster.wait_until(lambda: is_gateway1_refused(cluster, "node2"), "node2 has read etcd")
    cluster.wait_until(
        lambda: cluster.run("cluster", "revoke", "gateway1", check=False).returncode == 0,
        "node2 confirms")
    cluster.stop("node0", "node1")
    assert is_gateway1_refused(cluster, "node2")


@pytest.mark.root
def test_revocation_reaches_a_store_that_is_cut_off_from_etcd(new_cluster, network):
    network.drop_connection(new_cluster.base_port, "node2")
    new_cluster.run("cluster", "revoke", "gateway1")
    assert is_gateway1_refused(new_cluster, "node2")


@pytest.mark.parametrize("has_backup", [True, False], ids=["restored", "lost"])
def test_stores_restore_revocations_and_users(cluster, directory, has_backup):
    data_directory = cluster.directory / "etcd0" / "data"
    cluster.stop("etcd0")
    shutil.copytree(data_directory, directory / "backup")
    cluster.start("etcd0")
    cluster.run("cluster", "issue", "gateway", "late", "--dir", cluster.directory)
    cluster.run("cluster", "revoke", "gateway0")

    cluster.kill(*cluster.list_processes())
    for path in cluster.directory.rglob("certificates.txt"):
        path.unlink()
    shutil.rmtree(data_directory)
    if has_backup:
        (directory / "backup").rename(data_directory)
    cluster.start("etcd0", "controller0", *NODES)
    assert not is_admitted_by_store(cluster, "gateway0", "node0")
    cluster.start("gateway1")
    cluster.wait_until(lambda: is_admitted_by_etcd(cluster, "late"), "etcd has the later user")
    assert_locked_out(cluster, "gateway0")


def test_controller_undoes_a_weakened_etcd_policy(cluster):
    def may_write_any_key():
        return run_etcdctl(cluster, "gateway0", "put", "/walbd/x", "x").returncode == 0

    cluster.pause("controller0")
    for arguments in (["user", "delete", "node"], ["auth", "disable"]):
        run_etcdctl(cluster, "", *arguments, check=True)
    assert may_write_any_key()
    cluster.resume("controller0")
    cluster.wait_until(lambda: not may_write_any_key(), "authentication is on")
    assert is_admitted_by_etcd(cluster, "node0")


@pytest.mark.sanitize
def test_gateways_end_a_revoked_nbd_client(cluster, create_volume):
    def connect_as(name):
        handle = nbd.NBD()
        handle.set_tls_certificates(str(cluster.directory / name))
        handle.connect_uri(
            f"nbds://{cluster.read_config('gateway0')['gateway']['listen'][-1]}/{volume.name}")
        return handle

    volume = create_volume(size=SIZE)
    cluster.run("volume", "attach", volume.name, "--to", "gateway0")
    cluster.run("cluster", "issue", "nbd-client", "vm", "other", "--dir", cluster.directory)
    handle, other_handle = connect_as("vm"), connect_as("other")
    handle.pwrite(b"kept", 0)
    cluster.run("cluster", "revoke", "vm", "--dir", cluster.directory)
    with pytest.raises(nbd.Error):
        handle.pwrite(b"late", 0)
    assert other_handle.pread(4, 0) == b"kept"
    cluster.kill("gateway0")
    cluster.start("gateway0")
    with pytest.raises(nbd.Error):
        connect_as("vm")
    cluster.run("cluster", "issue", "nbd-client", "vm", "--dir", cluster.directory)
    assert connect_as("vm").pread(4, 0) == b"kept"


def test_revoking_an_administrator_says_what_remains(cluster):
    cluster.run("cluster", "issue", "admin", "alice", "--dir", cluster.directory)
    assert_fails(cluster.run("cluster", "revoke", "admin", check=False), "another administrator")
    assert_fails(cluster.run("cluster", "revoke", "etcd0", check=False), "member remove")
    result = cluster.run("cluster", "revoke", "alice", check=False)
    assert_fails(result, "etcd still admits it")
    assert "store" not in result.stderr
    assert not is_admitted_by_store(cluster, "alice", "node0")
    assert cluster.get_status()["health"] == "ok"


def test_renewal_keeps_lifetime_and_confinement(new_cluster):
    def read_subject():
        return run_command("openssl", "x509", "-noout", "-subject", "-in", path).stdout

    new_cluster.configure()
    options = ["--dir", new_cluster.directory]
    new_cluster.run("cluster", "issue", "gateway", "host", "--days", 7, "--offline", *options)
    path = new_cluster.directory / "host/cert.pem"
    subject, previous = read_subject(), path.read_text()
    for _ in range(2):
        new_cluster.run("cluster", "renew", *options)
    assert path.read_text() != previous and read_subject() == subject
    assert read_validity_days(path) == 7
    assert read_validity_days(new_cluster.directory / "node0/cert.pem") == 3650
    new_cluster.run("cluster", "renew", "host", "--days", 30, *options)
    assert read_validity_days(path) == 30


def test_certificates_of_release_0_1_are_reissued(new_cluster, create_volume):
    cluster = start_cluster_with_legacy_gateways(new_cluster, gateways=2)
    volume, other = create_volume("volume0", SIZE), create_volume("volume1", SIZE)
    old = copy_credentials(cluster, "gateway0", "old")
    assert "Unconfined:  gateway0, gateway1 " in cluster.run("status").stdout

    with connect(volume.get_uri("gateway0")) as handle:
        cluster.run("cluster", "reissue", "gateway0", "--dir", cluster.directory)
        handle.pwrite(b"kept", 0)
    assert [get_grants(cluster, name) for name in ("volume0", "volume1")] == [["gateway0"], []]
    assert get_gateway_access(cluster)["gateway0"] == "unconfined"
    cluster.stop("gateway0")
    cluster.start("gateway0")
    cluster.wait_until(lambda: not is_admitted_by_store(cluster, old, "node0"),
                       "the replaced certificate is revoked")
    assert get_gateway_access(cluster) == {"gateway0": "confined", "gateway1": "unconfined"}
    with connect(volume.get_uri("gateway0")) as handle:
        assert handle.pread(4, 0) == b"kept"
    with pytest.raises(nbd.Error):
        nbd.NBD().connect_uri(other.get_uri("gateway0"))
    other.scan("gateway1")

    assert_fails(cluster.run("cluster", "revoke", "gateway0", check=False),
                 "reissued or revoked these: gateway1")
    cluster.run("cluster", "revoke", "gateway1")
    for holder in (old, "gateway1"):
        assert_locked_out(cluster, holder)
