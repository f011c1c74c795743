"""Certificates that cannot be found by the name of their holder or of their directory."""

import shutil

import pytest

from harness.access import (copy_credentials, get_gateway_access, is_admitted_by_etcd,
                            is_admitted_by_store)
from harness.cluster import NODES
from harness.processes import assert_fails
from harness.upgrade import Upgrade


@pytest.fixture
def upgrade(new_cluster):
    """A running cluster of release 0.1."""
    upgrade = Upgrade(new_cluster)
    with upgrade.use_old_release():
        new_cluster.configure()
        new_cluster.start_all()
    return upgrade


def rename_gateway(upgrade, name):
    cluster = upgrade.cluster
    cluster.stop("gateway0")
    path = cluster.get_config_path("gateway0")
    path.write_text(path.read_text().replace('name = "gateway0"', f'name = "{name}"'))
    upgrade.start_old("gateway0")


def remove_gateway(cluster, name):
    cluster.wait_until(lambda: cluster.run("gateway", "remove", name, check=False).returncode == 0,
                       f"{name} is removed")


@pytest.mark.parametrize("is_gateway_upgraded", [False, True])
def test_removal_of_a_former_name_keeps_the_certificate(upgrade, is_gateway_upgraded):
    rename_gateway(upgrade, "renamed")
    upgrade.restart_new("controller0", *(["gateway0"] if is_gateway_upgraded else []))
    remove_gateway(upgrade.cluster, "gateway0")
    assert "revoked/" not in (upgrade.cluster.directory / "certificates.txt").read_text()
    assert is_admitted_by_etcd(upgrade.cluster, "gateway0")


def test_renamed_gateway_is_revoked_by_the_name_of_its_certificate(upgrade):
    cluster = upgrade.cluster
    rename_gateway(upgrade, "renamed")
    upgrade.restart_new(*upgrade.list_servers())
    remove_gateway(cluster, "gateway0")
    upgrade.wait_for_switch(list(NODES))
    assert_fails(cluster.run("cluster", "revoke", "renamed", check=False),
                 "runs with the certificate of gateway0")
    assert get_gateway_access(cluster) == {"renamed": "unconfined"}
    cluster.run("cluster", "revoke", "gateway0")
    assert get_gateway_access(cluster) == {"renamed": "revoked"}
    assert not is_admitted_by_store(cluster, "gateway0", "node0")


def test_release_0_1_issues_a_gateway_after_its_last_one_was_removed(upgrade):
    cluster = upgrade.cluster
    upgrade.restart_new("controller0")
    cluster.stop("gateway0")
    remove_gateway(cluster, "gateway0")
    upgrade.run_old("cluster", "issue", "gateway", "next", "--dir", cluster.directory)
    assert is_admitted_by_etcd(cluster, "next")


def test_authority_is_not_replaced_beside_a_certificate_of_release_0_1(upgrade, directory):
    cluster = upgrade.cluster
    upgrade.restart_new(*upgrade.list_servers())
    upgrade.wait_for_switch(list(NODES))
    command = ("cluster", "init", "--dir", directory / "new", "--etcd", "127.0.0.1", "--replaces",
               cluster.directory)
    assert_fails(cluster.run(*command, check=False), "gateway0 has a certificate of release 0.1")
    cluster.run("cluster", "reissue", "gateway0", "--dir", cluster.directory)
    upgrade.restart_new("gateway0")
    cluster.run(*command)


@pytest.mark.parametrize("role", ["gateway", "admin"])
def test_name_stays_in_use_without_its_directory(cluster, role):
    command = ("cluster", "issue", role, "moved", "--dir", cluster.directory)
    cluster.run(*command)
    first_directory = copy_credentials(cluster, "moved", "first")
    shutil.rmtree(cluster.directory / "moved")
    assert_fails(cluster.run(*command, check=False), "a certificate of moved is still valid")
    cluster.run("cluster", "revoke", "moved", check=role == "gateway")
    assert not is_admitted_by_store(cluster, first_directory, "node0")
    cluster.run(*command)
    assert is_admitted_by_store(cluster, "moved", "node0")
