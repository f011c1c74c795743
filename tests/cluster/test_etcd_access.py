"""etcd's users after a loss or a restore of its data."""

import shutil

import pytest

from harness.access import is_admitted_by_etcd, start_confined_cluster
from harness.etcd import run_etcdctl
from harness.processes import assert_fails, run_command


@pytest.fixture
def cluster(new_cluster):
    return start_confined_cluster(new_cluster)


def read_etcd_user(cluster, gateway):
    subject = run_command("openssl", "x509", "-noout", "-subject", "-nameopt", "multiline",
                          "-in", cluster.directory / gateway / "cert.pem").stdout
    return subject.split("commonName")[1].split()[1]


def test_authentication_is_enabled_before_the_gateways_users_are_created(cluster):
    cluster.kill("etcd0")
    config_path = cluster.directory / "etcd0" / "etcd.yml"
    config_path.write_text(config_path.read_text().replace("log-level: error", "log-level: info"))
    shutil.rmtree(cluster.directory / "etcd0" / "data")
    log_size = len(cluster.read_log("etcd0"))
    cluster.start("etcd0")
    # etcd also logs each slow request, and that for a certificate's key has the gateway's name.
    role_creation = '"role-name":"gateway:gateway0'

    def read_complete_log():
        log = cluster.read_log("etcd0")[log_size:].lower()
        return log if "enabled authentication" in log and role_creation in log else None

    log = cluster.wait_until(read_complete_log, "the controller has applied the policy")
    assert log.index("enabled authentication") < log.index(role_creation)


def test_node_enables_authentication_after_a_loss_without_a_controller(cluster):
    cluster.stop("controller0")
    cluster.kill("etcd0")
    shutil.rmtree(cluster.directory / "etcd0" / "data")
    cluster.start("etcd0")
    cluster.wait_until(
        lambda: "permission denied" in run_etcdctl(cluster, "gateway0", "put", "/key", "").stderr,
        "etcd refuses the gateway's write")
    assert is_admitted_by_etcd(cluster, "gateway0")
    cluster.start("controller0")
    cluster.wait_until_catalog_is_confirmed()
    cluster.run("volume", "create", "new-volume", "--size", "1M")


def test_starting_gateway_waits_until_its_user_has_all_permissions(cluster):
    cluster.stop("gateway0", "controller0")
    user = read_etcd_user(cluster, "gateway0")
    # The state during the user's creation: it may read, but not yet write its liveness key.
    run_etcdctl(cluster, "", "role", "revoke-permission", user, "/walbd/live-gateways/gateway0",
                check=True)
    run_etcdctl(cluster, "", "del", "--prefix", f"/walbd/access-policies/{user}/", check=True)
    log_size = len(cluster.read_log("gateway0"))
    cluster.start("gateway0", wait=False)
    cluster.wait_until(lambda: "permission denied" in cluster.read_log("gateway0")[log_size:],
                       "etcd has denied gateway0")
    cluster.start("controller0")
    cluster.wait_until(lambda: cluster.has_become_ready("gateway0"), "gateway0 is ready")


@pytest.mark.parametrize("front_end", ["nbd"])
def test_attachment_of_a_vm_that_exits_while_etcd_lacks_the_gateways_user_ends(cluster, hosts):
    hosts.run_volume("attach", "--to", "gateway0")
    vm = hosts.start_owner()
    cluster.stop("controller0")
    run_etcdctl(cluster, "", "user", "delete", read_etcd_user(cluster, "gateway0"), check=True)
    assert not is_admitted_by_etcd(cluster, "gateway0")
    vm.kill()
    cluster.wait_until(lambda: "cannot end the attachment" in cluster.read_log("gateway0"),
                       "gateway0 has failed to read the volume's record")
    cluster.start("controller0")
    hosts.wait_until_free()


def test_reissue_waits_for_the_records_that_etcd_has_lost(cluster, volume):
    run_etcdctl(cluster, "", "del", "--prefix", "/walbd/catalog/volumes/", check=True)
    command = ("cluster", "reissue", "gateway0", "--dir", cluster.directory)
    assert_fails(cluster.run(*command, check=False), "catalog rebuild")
    cluster.run("catalog", "rebuild")
    cluster.run(*command)
