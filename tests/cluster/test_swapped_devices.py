"""Two nodes restart with the paths of their disks swapped, while no controller runs."""

import subprocess

import pytest

from harness.cluster import MIB
from harness.known_issues import parametrize_trigger
from harness.volume import connect

# Longer than the 10 s for which a new session waits for the third replica.
READ_TIMEOUT_SECONDS = 30


def swap_store_files(cluster, node):
    first, second = [cluster.directory / node / store["path"]
                     for store in cluster.read_config(node)["node"]["stores"]]
    temporary = first.rename(first.with_suffix(".swapped"))
    second.rename(first)
    temporary.rename(second)


@pytest.mark.cluster_options(stores_per_node=2)
@parametrize_trigger("swaps_files", "journal/bugs/new_address_needs_controller.md",
                     subprocess.TimeoutExpired)
def test_attach_needs_no_controller_after_node_restart(cluster, create_volume, swaps_files):
    volume = create_volume(size=MIB)
    with connect(volume.get_uri()) as handle:
        handle.pwrite(b"a" * MIB, 0)
    volume.wait_until_healthy()
    cluster.stop("controller0", "gateway0")
    for node in ("node0", "node1"):
        cluster.stop(node)
        if swaps_files:
            swap_store_files(cluster, node)
        cluster.start(node)
    cluster.start("gateway0")

    content = subprocess.run(["nbdcopy", volume.get_uri(), "-"], stdout=subprocess.PIPE,
                             timeout=READ_TIMEOUT_SECONDS, check=True).stdout
    assert content == b"a" * MIB
