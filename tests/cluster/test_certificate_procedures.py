"""Every process and command obeys a revocation, and a certificate command does what it reports."""

import json
import stat

import pytest

from harness.access import (get_gateway_access, is_admitted_by_store, run_as,
                            start_confined_cluster)
from harness.cluster import MIB, NODES
from harness.etcd import run_etcdctl
from harness.processes import assert_fails
from harness.volume import connect


def revoke(cluster, name):
    """For a role that keeps its access to etcd."""
    assert_fails(cluster.run("cluster", "revoke", name, check=False), "is recorded")


@pytest.mark.cluster_options(nodes=4)
def test_revoked_node_gets_no_replica_and_does_not_count(cluster):
    def list_nodes(name):
        info = json.loads(cluster.run("volume", "info", name, "--json").stdout)
        return [replica["node"] for replica in info["replicas"]]

    cluster.run("volume", "create", "before", "--size", MIB)
    revoked_node, other_node, _ = list_nodes("before")
    revoke(cluster, revoked_node)
    for index in range(3):
        cluster.run("volume", "create", f"after{index}", "--size", MIB)
        assert revoked_node not in list_nodes(f"after{index}")
    status = cluster.get_status()
    assert status["health"] == "degraded" and "revoked" in " ".join(status["warnings"]), status
    assert cluster.run("node", "safe-to-stop", other_node, check=False).returncode == 1


@pytest.mark.cluster_options(controllers=2)
def test_revoked_controller_yields_to_the_standby(cluster):
    leader = cluster.wait_until(lambda: cluster.get_status()["controller"], "a controller leads")
    revoke(cluster, leader)
    cluster.wait_until(lambda: cluster.get_status()["controller"] not in (None, leader),
                       "the standby leads")


def test_denied_revocation_changes_nothing(cluster):
    assert_fails(run_as(cluster, "node0", "cluster", "revoke", "gateway0"), "permission denied")
    assert get_gateway_access(cluster) == {"gateway0": "all-volumes"}


def test_another_administrator_revokes_the_first(cluster):
    cluster.run("cluster", "issue", "admin", "alice", "--dir", cluster.directory)
    result = run_as(cluster, "alice", "cluster", "revoke", "admin", "--dir", cluster.directory)
    assert_fails(result, "the revocation of admin admin is recorded")
    assert not is_admitted_by_store(cluster, "", "node0")
    assert " admin alice (" in run_as(cluster, "alice", "cluster", "audit").stdout


def test_interrupted_removal_of_a_gateway_can_be_repeated(new_cluster):
    cluster = start_confined_cluster(new_cluster)
    cluster.stop("gateway1")
    run_etcdctl(cluster, "", "del", "/walbd/gateways/gateway1", check=True)  # Its first step.
    cluster.run("gateway", "remove", "gateway1")
    cluster.wait_until(lambda: not is_admitted_by_store(cluster, "gateway1", "node0"),
                       "the store refuses gateway1")
    assert_fails(cluster.run("gateway", "remove", "gateway1", check=False), "not registered")


@pytest.mark.cluster_options(gateways=2)
def test_revoked_gateway_is_no_destination(cluster, volume):
    cluster.run("cluster", "revoke", "gateway1")
    for command in (["takeover", volume.name, "--yes"], ["handover", "start", volume.name]):
        assert_fails(cluster.run("volume", *command, "--to", "gateway1", check=False),
                     "gateway gateway1 is revoked")


def test_reissue_fails_while_it_cannot_tell_what_is_attached(cluster, volume):
    certificate_path = cluster.directory / "gateway0" / "cert.pem"
    certificate = certificate_path.read_text()
    with connect(volume.get_uri()):
        cluster.pause(*NODES)
        result = cluster.run("cluster", "reissue", "gateway0", "--dir", cluster.directory,
                             check=False)
        cluster.resume(*NODES)
    assert_fails(result, f"cannot tell whether gateway0 has volume {volume.name} attached")
    assert certificate_path.read_text() == certificate


def test_renewed_certificate_is_private(new_cluster):
    new_cluster.configure()
    new_cluster.command_prefix = ["sh", "-c", 'umask 0 && exec "$@"', "sh"]
    new_cluster.run("cluster", "renew", "--dir", new_cluster.directory)
    assert {stat.S_IMODE(path.stat().st_mode)
            for path in new_cluster.directory.rglob("cert.pem")} == {0o600}


def test_refused_certificate_is_loaded_after_a_chmod(cluster):
    def wait_for_log(text):
        cluster.wait_until(lambda: cluster.get_status() and text in cluster.read_log("node0"),
                           f"node0 logs '{text}'")

    key_path = cluster.directory / "node0" / "key.pem"
    key_path.chmod(0o644)
    cluster.run("cluster", "renew", "node0", "--dir", cluster.directory)
    wait_for_log("the previous certificate stays in use")
    key_path.chmod(0o600)
    wait_for_log("loaded the certificate")


def test_certificates_that_are_signed_without_etcd_are_audited_once(cluster):
    def run_in_directory(*arguments, check=True):
        return cluster.run("cluster", *arguments, "--dir", cluster.directory, check=check)

    cluster.stop("etcd0")
    run_in_directory("issue", "admin", "alice", "bob")
    assert_fails(run_in_directory("issue", "admin", "alice", check=False), "already exists")
    run_in_directory("renew", "bob")
    cluster.start("etcd0")
    cluster.wait_until(lambda: cluster.run("volume", "list", check=False).returncode == 0,
                       "etcd answers")
    run_in_directory("reissue", "gateway0", "--all-volumes")
    lines = run_as(cluster, "alice", "cluster", "audit").stdout.splitlines()
    assert [line.split("): ")[1] for line in lines] == [
        "issue admin certificates for alice, bob", "renew certificates for bob",
        "reissue gateway certificates for gateway0"]
    assert all("Z holder of the CA key (" in line for line in lines)
    assert cluster.run("cluster", "audit").stdout.splitlines() == lines
