"""A restore of etcd gives one generation two layouts, and neither has a quorum."""

import json
import shutil
import subprocess

import pytest

from harness.cluster import BLOCK_SIZE, MIB
from harness.etcd import put_key, read_persistent_keys
from harness.known_issues import parametrize_trigger
from harness.processes import TIMEOUT_SECONDS
from harness.volume import connect

# Replaces TIMEOUT_SECONDS where a hang is expected.
HANG_TIMEOUT_SECONDS = 20


def back_up_etcd(cluster, backup_path):
    cluster.stop("etcd0")
    shutil.copytree(cluster.directory / "etcd0" / "data", backup_path)
    cluster.start("etcd0")


def restore_etcd(cluster, backup_path):
    cluster.stop("etcd0")
    shutil.rmtree(cluster.directory / "etcd0" / "data")
    shutil.move(backup_path, cluster.directory / "etcd0" / "data")
    cluster.start("etcd0")


def commit_learner(cluster, volume, replica_id, store):
    """Has the effect on etcd of a controller that is killed right after it has started a move."""
    key, value = next((key, value) for key, value in read_persistent_keys(cluster).items()
                      if "/catalog/volumes/" in key and key.endswith(f"/{volume.name}"))
    record = json.loads(value)
    record.pop("inherited_generation", None)
    record["generation"] += 1
    record["members"].append([f"{replica_id:016x}", store["id"], store["address"], "learner"])
    put_key(cluster, key, json.dumps(record))


def can_read_block(volume, timeout_seconds):
    command = ["timeout", "--signal=KILL", str(timeout_seconds), "qemu-io", "-r", "-f", "raw",
               "-c", "read -P 0x61 0 4k", volume.get_uri()]
    return subprocess.run(command, check=False).returncode == 0


@pytest.mark.cluster_options(nodes=4)
@parametrize_trigger("has_undone_move", "journal/bugs/conflicting_layout_blocks_volume.md")
def test_volume_is_readable_with_two_of_three_voters(cluster, create_volume, directory,
                                                     has_undone_move):
    def has_first_voter_accepted_layout():
        return voter_nodes[0] not in volume.get_info()["problem"]

    volume = create_volume(size=MIB)
    with connect(volume.get_uri()) as handle:
        handle.pwrite(b"a" * BLOCK_SIZE, 0)
    volume.wait_until_healthy()
    voter_nodes = [replica["node"] for replica in volume.get_info()["replicas"]]
    (learner_node,) = {f"node{index}" for index in range(4)} - set(voter_nodes)
    learner_store = cluster.get_store_status(learner_node)
    cluster.stop("controller0", "gateway0", learner_node, *voter_nodes[1:])
    back_up_etcd(cluster, directory / "backup")
    if has_undone_move:
        commit_learner(cluster, volume, 1, learner_store)
        cluster.start("controller0")
        cluster.wait_until(has_first_voter_accepted_layout, "the running voter has the layout")
        cluster.stop("controller0")
    restore_etcd(cluster, directory / "backup")
    commit_learner(cluster, volume, 2, learner_store)
    cluster.start(voter_nodes[1], "controller0", "gateway0")

    timeout_seconds = HANG_TIMEOUT_SECONDS if has_undone_move else TIMEOUT_SECONDS
    assert can_read_block(volume, timeout_seconds), volume.get_info()["problem"]
