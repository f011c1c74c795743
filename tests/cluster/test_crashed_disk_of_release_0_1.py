"""A node that crashed under release 0.1 starts its own disk, whose id its record no longer has."""

import pytest

from harness.cluster import NODES
from harness.fixtures import load_fixture_cluster


class DiskRefusedError(Exception):
    pass


is_refused = pytest.mark.xfail(strict=True, raises=DiskRefusedError,
                               reason="journal/bugs/own_disk_refused_after_upgrade.md")


def start_node(cluster, name):
    result = cluster.run_dev("start", name, check=False)
    if "may not use store" in result.stderr:
        raise DiskRefusedError(result.stderr)
    assert result.returncode == 0, result


@is_refused
def test_disk_that_is_absent_at_the_first_start_returns(new_cluster, directory):
    cluster = new_cluster
    load_fixture_cluster(cluster, "v1", stores_per_node=2)
    mount_point, detached_path = directory / "mounted", directory / "detached"
    detached_path.mkdir()
    cluster.get_store_path("node0").rename(detached_path / "store.img")
    cluster.set_store_path("node0", mount_point / "store.img")
    cluster.start("controller0", *NODES)
    cluster.stop("node0")
    detached_path.rename(mount_point)
    start_node(cluster, "node0")


@is_refused
def test_removed_node_joins_again(new_cluster):
    cluster = new_cluster
    load_fixture_cluster(cluster, "v1")
    cluster.start("controller0", "node1", "node2")
    for name in ("data", "template"):
        cluster.run("volume", "delete", name, "--yes")
    cluster.wait_until(lambda: cluster.run("node", "remove", "node0", check=False).returncode == 0,
                       "node0 is removed")
    start_node(cluster, "node0")
