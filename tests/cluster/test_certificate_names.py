"""Certificates that cannot be found by the name of their holder or of their directory."""

import shutil

import pytest

from harness.access import (copy_credentials, get_gateway_access, is_admitted_by_etcd,
                            is_admitted_by_store, start_cluster_with_legacy_gateways)
from harness.processes import assert_fails


@pytest.fixture
def legacy_cluster(new_cluster):
    return start_cluster_with_legacy_gateways(new_cluster)


def rename_gateway(cluster, name):
    cluster.stop("gateway0")
    path = cluster.get_config_path("gateway0")
    path.write_text(path.read_text().replace('name = "gateway0"', f'name = "{name}"'))
    cluster.start("gateway0")


def remove_gateway(cluster, name):
    cluster.wait_until(lambda: cluster.run("gateway", "remove", name, check=False).returncode == 0,
                       f"{name} is removed")


def test_removal_of_a_former_name_keeps_the_certificate(legacy_cluster):
    cluster = legacy_cluster
    rename_gateway(cluster, "renamed")
    remove_gateway(cluster, "gateway0")
    assert "revoked/" not in (cluster.directory / "certificates.txt").read_text()
    assert is_admitted_by_etcd(cluster, "gateway0")


def test_renamed_gateway_is_revoked_by_the_name_of_its_certificate(legacy_cluster):
    cluster = legacy_cluster
    rename_gateway(cluster, "renamed")
    remove_gateway(cluster, "gateway0")
    assert_fails(cluster.run("cluster", "revoke", "renamed", check=False),
                 "runs with the certificate of gateway0")
    assert get_gateway_access(cluster) == {"renamed": "unconfined"}
    cluster.run("cluster", "revoke", "gateway0")
    assert get_gateway_access(cluster) == {"renamed": "revoked"}
    assert not is_admitted_by_store(cluster, "gateway0", "node0")


def test_authority_is_not_replaced_beside_a_certificate_of_release_0_1(legacy_cluster, directory):
    cluster = legacy_cluster
    command = ("cluster", "init", "--dir", directory / "new", "--etcd", "127.0.0.1", "--replaces",
               cluster.directory)
    assert_fails(cluster.run(*command, check=False), "gateway0 has a certificate of release 0.1")
    cluster.run("cluster", "reissue", "gateway0", "--dir", cluster.directory)
    cluster.stop("gateway0")
    cluster.start("gateway0")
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
