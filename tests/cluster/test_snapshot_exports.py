"""`volume uri --snapshot`: read-only NBD exports beside the writer, with their block status."""

import json

import nbd
import pytest

from harness.access import start_confined_cluster
from harness.cluster import BLOCK_SIZE, MIB
from harness.processes import assert_fails, run_command
from harness.snapshots import VOLUME_SIZE, ModelVolume, get_uri
from harness.volume import connect


def map_blocks(uri, context, state):
    """Returns the blocks that have `state` in a metadata context."""
    extents = json.loads(run_command("nbdinfo", f"--map={context}", "--json", uri).stdout)
    assert sum(extent["length"] for extent in extents) == VOLUME_SIZE
    return {offset // BLOCK_SIZE for extent in extents if extent["type"] == state
            for offset in range(extent["offset"], extent["offset"] + extent["length"], BLOCK_SIZE)}


def test_tools_copy_snapshots_and_see_their_exact_changes(new_cluster, directory):
    cluster = new_cluster
    cluster.configure(gateways=2)
    cluster.start_all()
    model = ModelVolume(cluster)
    with connect(get_uri(cluster, "disk", "--gateway", "gateway0")) as handle:
        for name in ("a", "b", "c"):
            model.change_randomly(handle)
            model.create_snapshot(name)
        model.change_randomly(handle)
        cluster.run("volume", "resize", "disk", "--size", 2 * VOLUME_SIZE)
        cluster.kill("node0")
        for name, gateway in (("a", "gateway0"), ("b", "gateway1"), ("c", "gateway1")):
            uri = get_uri(cluster, "disk", "--snapshot", name, "--gateway", gateway)
            run_command("nbdcopy", uri, directory / "nbdcopy.raw")
            run_command("qemu-img", "convert", "-f", "raw", uri, directory / "qemu.raw")
            for file_name in ("nbdcopy.raw", "qemu.raw"):
                assert (directory / file_name).read_bytes() == model.snapshots[name]
            assert map_blocks(uri, "base:allocation", 0) == model.allocated_blocks[name]
        export = json.loads(run_command("nbdinfo", "--json", uri).stdout)["exports"][0]
        assert export["is_read_only"] and export["contexts"] == [
            "base:allocation", "qemu:dirty-bitmap:a", "qemu:dirty-bitmap:b"]
        changed = model.changed_blocks
        assert map_blocks(uri, "qemu:dirty-bitmap:b", 1) == changed["c"]
        assert map_blocks(uri, "qemu:dirty-bitmap:a", 1) == changed["b"] | changed["c"]
        cluster.run("snapshot", "delete", "disk", "b", "--yes")
        assert map_blocks(uri, "qemu:dirty-bitmap:a", 1) == changed["b"] | changed["c"]
        assert handle.pread(MIB, 0) == model.content[:MIB]


def test_export_has_several_contexts_refuses_writes_and_ends_with_its_snapshot(cluster):
    model = ModelVolume(cluster)
    with connect(get_uri(cluster, "disk")) as handle:
        for block, name in enumerate(("a", "b", "c")):
            model.write(handle, block, 1)
            model.create_snapshot(name)
    uri = get_uri(cluster, "disk", "--snapshot", "c")
    assert_fails(cluster.run("volume", "uri", "disk", "--snapshot", "d", check=False),
                 "has no snapshot d")
    assert_fails(run_command("qemu-img", "info", uri.replace("snapshot:c", "snapshot:d"),
                             check=False), "has no snapshot d")
    reader = nbd.NBD()
    reader.set_strict_mode(0)
    for context in ("qemu:dirty-bitmap:b", "base:allocation", "qemu:dirty-bitmap:a"):
        reader.add_meta_context(context)
    reader.connect_uri(uri)
    extents = {}
    reader.block_status(4 * BLOCK_SIZE - 100, 100, lambda context, offset, entries, error:
                        extents.update({context: entries}))
    assert extents == {
        "base:allocation": [3 * BLOCK_SIZE - 100, 0, BLOCK_SIZE, 3],
        "qemu:dirty-bitmap:a": [BLOCK_SIZE - 100, 0, 2 * BLOCK_SIZE, 1, BLOCK_SIZE, 0],
        "qemu:dirty-bitmap:b": [2 * BLOCK_SIZE - 100, 0, BLOCK_SIZE, 1, BLOCK_SIZE, 0]}
    assert reader.pread(5000, 4000) == model.content[4000:9000]
    with pytest.raises(nbd.Error, match="not permitted"):
        reader.pwrite(b"x", 0)
    with connect(get_uri(cluster, "disk")) as handle:
        model.write(handle, 0, 3)
    assert reader.pread(5000, 4000) == model.snapshots["c"][4000:9000]

    def is_read_refused():
        try:
            assert reader.pread(5000, 4000) == model.snapshots["c"][4000:9000]
            return False
        except nbd.Error:
            return True

    cluster.run("snapshot", "delete", "disk", "c", "--yes")
    model.create_snapshot("c2")
    cluster.wait_until(is_read_refused, "the export of the deleted snapshot ends")


def test_confined_gateway_reads_a_snapshot_only_while_it_has_a_grant(new_cluster):
    cluster = start_confined_cluster(new_cluster)
    model = ModelVolume(cluster)
    cluster.run("volume", "attach", "disk", "--to", "gateway0")
    with connect(get_uri(cluster, "disk", "--gateway", "gateway0")) as handle:
        model.write(handle, 0, 1)
        model.create_snapshot("a")
        uri = get_uri(cluster, "disk", "--snapshot", "a", "--gateway", "gateway1")
        assert_fails(run_command("qemu-img", "info", uri, check=False), "is not granted")
        cluster.run("volume", "attach", "disk", "--to", "gateway1")
        reader = nbd.NBD()
        reader.connect_uri(uri)
        assert reader.pread(BLOCK_SIZE, 0) == model.content[:BLOCK_SIZE]
        cluster.run("volume", "detach", "disk", "--from", "gateway1")
        with pytest.raises(nbd.Error):
            reader.pread(BLOCK_SIZE, 0)
        model.write(handle, 1, 1)
