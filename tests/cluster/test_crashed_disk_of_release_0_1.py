"""A node that crashed under release 0.1 starts its own disk, whose id its record no longer has."""

import pytest

from harness.upgrade import RELEASE_0_1, Upgrade


class DiskRefusedError(Exception):
    pass


pytestmark = pytest.mark.skipif(not RELEASE_0_1.executable.exists(),
                                reason="needs scripts/build-releases.sh")
parametrize_stop_method = pytest.mark.parametrize("stop_method", [
    "stop",
    pytest.param("kill", marks=pytest.mark.xfail(
        strict=True, raises=DiskRefusedError, reason="journal/bugs/own_disk_refused_after_upgrade.md"))])


def start_node(cluster, name):
    result = cluster.run_dev("start", name, check=False)
    if "may not use store" in result.stderr:
        raise DiskRefusedError(result.stderr)
    assert result.returncode == 0, result


@parametrize_stop_method
def test_disk_that_is_absent_at_the_first_start_returns(new_cluster, directory, stop_method):
    cluster = new_cluster
    mount_point, detached_path = directory / "mounted", directory / "detached"
    mount_point.mkdir()
    with Upgrade(cluster).use_old_release():
        cluster.configure(stores_per_node=2)
        with cluster.edit_config("node0") as config:
            config["node"]["stores"][1]["path"] = str(mount_point / "store.img")
        cluster.start_all()
    getattr(cluster, stop_method)("node0")
    mount_point.rename(detached_path)
    cluster.start("node0")
    cluster.stop("node0")
    detached_path.rename(mount_point)
    start_node(cluster, "node0")


@parametrize_stop_method
def test_removed_node_joins_again(new_cluster, stop_method):
    cluster = new_cluster
    with Upgrade(cluster).use_old_release():
        cluster.configure()
        cluster.start_all()
    getattr(cluster, stop_method)("node0")
    cluster.wait_until(lambda: cluster.run("node", "remove", "node0", check=False).returncode == 0,
                       "node0 is removed")
    start_node(cluster, "node0")
