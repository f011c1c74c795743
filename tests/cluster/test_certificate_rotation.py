"""Procedures that follow the replacement of a certificate or of the CA."""

import shutil
import ssl

import pytest

from harness.access import run_as
from harness.processes import assert_fails, run_command


def test_gateway_is_reissued_after_the_first_administrator_is_revoked(cluster, volume):
    cluster.run("cluster", "issue", "admin", "second", "--dir", cluster.directory)
    assert_fails(run_as(cluster, "second", "cluster", "revoke", "admin", "--dir",
                        cluster.directory), "is recorded")
    run_command("env", f"WALBD_CONFIG={cluster.get_config_path('second')}", cluster.executable,
                "cluster", "reissue", "gateway0", "--dir", cluster.directory)


def test_controller_checks_the_certificate_that_it_has_reloaded(cluster):
    directory = cluster.directory
    cluster.run("cluster", "issue", "controller", "second", "--dir", directory)
    for name in ("cert.pem", "key.pem"):
        shutil.copy(directory / "second" / name, directory / "controller0")
    assert_fails(cluster.run("cluster", "revoke", "second", check=False), "is recorded")
    cluster.wait_until(
        lambda: "the certificate controller:second" in cluster.read_log("controller0"),
        "controller0 finds that its new certificate is revoked")


def test_renewed_peer_certificate_of_a_new_authority_is_valid_for_the_old_members(cluster,
                                                                                  directory):
    new_directory = directory / "new"
    cluster.run("cluster", "init", "--dir", new_directory, "--etcd",
                f"127.0.0.1:{cluster.base_port}", "--replaces", cluster.directory)
    cluster.run("cluster", "renew", "--dir", new_directory)
    assert cluster.read_config("node0")["cluster"]["id"] in (new_directory /
                                                             "walbd.toml").read_text()
    peer_directory = new_directory / "etcd0/etcd-peer"
    ssl.create_default_context().load_cert_chain(peer_directory / "cert.pem",
                                                 peer_directory / "key.pem")
    run_command("openssl", "verify", "-CAfile", cluster.directory / "etcd0/etcd-peer/ca-cert.pem",
                peer_directory / "cert.pem")


@pytest.mark.root
def test_renewal_by_root_keeps_the_owner(cluster):
    path = cluster.directory / "cert.pem"
    shutil.chown(path, "nobody")
    cluster.run("cluster", "renew", "--dir", cluster.directory)
    assert path.owner() == "nobody"


def test_new_authority_keeps_the_data_directory_of_etcd(cluster, directory):
    (cluster.directory / "etcd0/etcd.yml").write_text("name: etcd0\ndata-dir: /srv/etcd data\n")
    cluster.run("cluster", "init", "--dir", directory / "new", "--etcd",
                f"127.0.0.1:{cluster.base_port}", "--replaces", cluster.directory)
    assert "\ndata-dir: /srv/etcd data\n" in (directory / "new/etcd0/etcd.yml").read_text()
