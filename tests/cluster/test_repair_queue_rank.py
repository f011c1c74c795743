"""A volume for which every survey plans a layout update keeps its rank in the repair queue."""

import os
import re

import pytest

from harness.access import issue_confined_gateways
from harness.cluster import MIB
from test_shared_read_only_volume import vms  # noqa: F401


@pytest.fixture
def cluster(new_cluster):
    new_cluster.configure(gateways=2, resync_bytes_per_second="1M")
    with new_cluster.edit_config("controller0") as config:
        config["controller"]["max_repairs_per_node"] = 1
    issue_confined_gateways(new_cluster)
    new_cluster.start_all()
    return new_cluster


@pytest.mark.parametrize("front_end", ["nbd"])
@pytest.mark.usefixtures("vms")
def test_volume_with_an_unsettled_handover_is_not_rebuilt_last(cluster, hosts, directory):
    image = directory / "image"
    image.write_bytes(os.urandom(4 * MIB))
    # Volumes of equal urgency are queued by name, so only the first precedes `hosts.volume`.
    for name in ("a0", "w0", "w1", "w2", "w3"):
        cluster.run("volume", "import", name, image)
    cluster.wait_until(lambda: cluster.run("status", "--check", check=False).returncode == 0,
                       "every replica is current")
    cluster.stop("controller0", "node2")
    cluster.get_store_path("node2").unlink()
    cluster.start("node2")
    cluster.start("controller0")

    def find_first_rebuild():
        return re.search(f"volume ({hosts.volume.name}|w3): .*copying to",
                         cluster.read_log("controller0"))

    assert cluster.wait_until(find_first_rebuild, "a rebuild has started")[1] == hosts.volume.name
