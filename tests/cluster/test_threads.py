"""Load that spreads the connections and the disk writes of a store over several threads."""

import pytest

from harness.cluster import JOURNAL_SIZE, MIB

VOLUME_COUNT = 8


@pytest.mark.threads
@pytest.mark.cluster_options(encrypt_local=True, gateways=2, volatile_cache=False)
@pytest.mark.parametrize("file_system", ["tmpfs", "ext4"])
def test_encrypted_load_while_a_node_is_killed_and_stopped(cluster, create_volume):
    volumes = [create_volume(f"volume{index}", 8 * MIB) for index in range(VOLUME_COUNT)]
    loads = [volume.start_load((f"gateway{index % 2}",)) for index, volume in enumerate(volumes)]

    def wait_for_writes():
        for load in loads:
            load.wait_for_writes(JOURNAL_SIZE // VOLUME_COUNT)

    for end_process in (cluster.kill, cluster.stop):
        wait_for_writes()
        end_process("node1")
        wait_for_writes()
        cluster.start("node1")
        for volume in volumes:
            volume.wait_until_healthy()
    for load in loads:
        load.wait_for_increase("read_count", 1)
    for volume in volumes:
        volume.history.stop_loads()
    for volume in volumes:
        volume.check_promises()
