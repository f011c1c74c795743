"""P6: a disk loses a write that its published progress does not cover. The other copy is away."""

import threading

import nbd
import pytest

from harness.cluster import BLOCK_SIZE
from harness.disks import copy_store, read_nonzero_blocks
from harness.upgrade import RELEASE_0_3, Upgrade
from harness.volume import connect

SECTOR_SIZE = 512
BATCH_MAGIC = b"walbdBS\0"
OLD_CONTENT = b"old." * (BLOCK_SIZE // 4)
NEW_CONTENT = b"new." * (BLOCK_SIZE // 4)
# Longer than a new session waits for the third replica after a crash, which can be twice 10 s.
ABSENCE_SECONDS = 30


class StaleReadError(Exception):
    """A read returned the content from before an acknowledged write."""


def write_to_two_replicas_and_crash(cluster, volume, image_path, keeps_gateway_file=False):
    """Leaves the new content on node0 and node1 only, and node0's earlier image at `image_path`."""
    handle = nbd.NBD()
    handle.connect_uri(volume.get_uri())
    handle.pwrite(OLD_CONTENT, 0)
    volume.wait_until_healthy()
    cluster.kill("node2", "etcd0")
    cluster.pause("node0")
    copy_store(cluster.get_store_path("node0"), image_path)
    cluster.resume("node0")
    handle.pwrite(NEW_CONTENT, 0)
    cluster.kill("gateway0", "node0", "node1")
    if not keeps_gateway_file:
        (commits_path,) = (cluster.directory / "gateway0").glob("commits-*")
        commits_path.unlink()


def roll_node0_back_in_place(cluster, volume, keeps_gateway_file=False):
    path = cluster.get_store_path("node0")
    image_path = path.with_suffix(".old")
    write_to_two_replicas_and_crash(cluster, volume, image_path, keeps_gateway_file)
    copy_store(image_path, path)


def check_read_while_node1_is_away(cluster, volume):
    cluster.start("etcd0")
    cluster.start("node0", "node2", "gateway0")
    uri = volume.get_uri()
    restart = threading.Timer(ABSENCE_SECONDS, cluster.start, ["node1"])
    restart.start()

    def read_block():
        try:
            with connect(uri) as handle:
                return handle.pread(BLOCK_SIZE, 0)
        except nbd.Error:
            return None

    try:
        content = cluster.wait_until(read_block, "the block is read")
    finally:
        restart.cancel()
        restart.join()
    if content == OLD_CONTENT:
        raise StaleReadError
    assert content == NEW_CONTENT


def test_r9_image_in_a_new_file_does_not_lose_a_write(cluster, volume):
    path = cluster.get_store_path("node0")
    image_path = path.with_suffix(".old")
    write_to_two_replicas_and_crash(cluster, volume, image_path)
    image_path.replace(path)
    check_read_while_node1_is_away(cluster, volume)


def test_r9_rollback_in_place_does_not_lose_a_write(cluster, volume):
    roll_node0_back_in_place(cluster, volume, keeps_gateway_file=True)
    check_read_while_node1_is_away(cluster, volume)


def test_r9_declared_restore_does_not_lose_a_write(cluster, volume):
    roll_node0_back_in_place(cluster, volume)
    with cluster.edit_config("node0") as config:
        config["node"]["stores"][0]["restore_label"] = "2027-01-10"
    check_read_while_node1_is_away(cluster, volume)

    # The label has no effect on a later start.
    volume.wait_until_healthy()
    cluster.kill("node0", "node1")
    cluster.start("node0")
    assert cluster.read_log("node0").count("was restored") == 1


def test_r9_restore_by_the_hypervisor_does_not_lose_a_write(cluster, volume, directory):
    id_path = directory / "generation-id"
    id_path.write_text("first")
    with cluster.edit_config("node0") as config:
        config["node"]["generation_id_file"] = str(id_path)
    for _ in range(2):
        cluster.kill("node0")
        cluster.start("node0")
    assert "was restored" not in cluster.read_log("node0")
    roll_node0_back_in_place(cluster, volume)
    id_path.write_text("second")
    check_read_while_node1_is_away(cluster, volume)


@pytest.mark.xfail(raises=StaleReadError, reason="journal/bugs/known3_old_disk_votes.md")
def test_r9_rollback_in_place_without_a_witness_does_not_lose_a_write(cluster, volume):
    roll_node0_back_in_place(cluster, volume)
    check_read_while_node1_is_away(cluster, volume)


def test_forced_recovery_overrules_the_gateways_file(cluster, volume):
    roll_node0_back_in_place(cluster, volume, keeps_gateway_file=True)
    for node in ("node1", "node2"):
        cluster.get_store_path(node).unlink()
    cluster.start("etcd0", "node0", "node1", "node2", "gateway0")
    cluster.wait_until(lambda: cluster.run("volume", "force-recover", volume.name, "--yes",
                                           "--client-stopped", check=False).returncode == 0,
                       "the volume is recovered")
    with connect(volume.get_uri()) as handle:
        assert handle.pread(BLOCK_SIZE, 0) == OLD_CONTENT
    volume.wait_until_healthy()
    assert "will be replaced" not in cluster.read_log("node0")


@pytest.mark.parametrize("sector_indexes,is_reverted", [
    pytest.param([0], False, id="header"), pytest.param([1], False, id="payload"),
    pytest.param(range(9), False, id="whole_batch"),
    pytest.param([1], True, id="reverted_payload", marks=pytest.mark.xfail(
        raises=StaleReadError, reason="journal/bugs/known4_damaged_last_batch.md"))])
def test_r9_erased_sector_in_the_last_batch_does_not_lose_a_write(
        cluster, volume, sector_indexes, is_reverted):
    path = cluster.get_store_path("node0")
    image_path = path.with_suffix(".old")
    write_to_two_replicas_and_crash(cluster, volume, image_path)
    # The journal precedes the block region. Undoing the later sectors makes this the last batch.
    sectors = {offset + start: block[start:start + SECTOR_SIZE]
               for offset, block in read_nonzero_blocks(path)
               for start in range(0, BLOCK_SIZE, SECTOR_SIZE)}

    def find_payload(content):
        return min(offset for offset, sector in sectors.items() if sector.startswith(content[:256]))

    payload_offset = find_payload(NEW_CONTENT)
    header_offset = max(offset for offset, sector in sectors.items()
                        if offset < payload_offset and sector[8:16] == BATCH_MAGIC)
    damaged_offsets = [payload_offset + (index - 1) * SECTOR_SIZE if index else header_offset
                       for index in sector_indexes]
    copy_store(image_path, path)
    # A batch with a commit mark may lie between the two writes.
    first_offset = find_payload(OLD_CONTENT)
    with path.open("r+b") as store:
        store.seek(first_offset)
        for offset in range(first_offset, payload_offset + BLOCK_SIZE, SECTOR_SIZE):
            if offset not in damaged_offsets:
                store.write(sectors[offset])
            elif is_reverted:
                store.seek(offset + SECTOR_SIZE)
            else:
                store.write(bytes(SECTOR_SIZE))
    check_read_while_node1_is_away(cluster, volume)


@pytest.mark.skipif(not RELEASE_0_3.executable.exists(), reason="needs scripts/build-releases.sh")
@pytest.mark.xfail(raises=StaleReadError, reason="journal/bugs/known4_damaged_last_batch.md")
def test_r9_two_erased_blocks_in_a_last_batch_of_version_3_do_not_lose_a_write(new_cluster,
                                                                               create_volume):
    cluster = new_cluster
    path = cluster.directory / "node0" / "store0.img"
    image_path = path.with_suffix(".old")
    with Upgrade(cluster).use_old_release():
        cluster.configure()
        cluster.start_all()
        volume = create_volume()
        write_to_two_replicas_and_crash(cluster, volume, image_path, keeps_gateway_file=True)
    blocks = dict(read_nonzero_blocks(path))
    old_offset, new_offset = (min(offset for offset, block in blocks.items() if block == content)
                              for content in (OLD_CONTENT, NEW_CONTENT))
    copy_store(image_path, path)
    with path.open("r+b") as store:
        store.seek(old_offset)
        store.writelines(blocks[offset] for offset in range(old_offset, new_offset, BLOCK_SIZE))
        store.write(b"!" * 2 * BLOCK_SIZE)  # The payload and the parity.
    check_read_while_node1_is_away(cluster, volume)
