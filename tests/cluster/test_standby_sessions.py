"""Requests at a handover's destination before it has taken the volume."""

import time

import nbd
import pytest

from harness.cluster import BLOCK_SIZE, MIB, NODES
from harness.volume import connect

pytestmark = pytest.mark.cluster_options(gateways=2)


def wait_for_completion(cluster, handle, cookie):
    def is_complete():
        handle.poll(100)
        return handle.aio_command_completed(cookie)

    cluster.wait_until(is_complete, "the request completes")


def test_nbd_destination_uses_the_size_after_a_resize(cluster, create_volume):
    volume = create_volume(size=MIB)
    cluster.run("volume", "handover", "start", volume.name, "--to", "gateway1")
    with connect(volume.get_uri("gateway0")), connect(volume.get_uri("gateway1")) as destination:
        destination.set_strict_mode(0)
        for size_mib in range(2, 6):
            cluster.run("volume", "resize", volume.name, "--size", f"{size_mib}M")
            assert destination.pread(1, size_mib * MIB - 1) == b"\0"
            with pytest.raises(nbd.Error, match="ENOSPC"):
                destination.pwrite(b"x", size_mib * MIB)


def test_export_information_has_the_new_size_without_etcd(cluster, create_volume):
    volume = create_volume(size=MIB)
    uri = volume.get_uri("gateway0")
    with connect(uri) as owner:
        cluster.run("volume", "resize", volume.name, "--size", "2M")
        owner.pwrite(b"a" * BLOCK_SIZE, 0)
        cluster.kill("etcd0")
        handle = nbd.NBD()
        handle.set_opt_mode(True)
        handle.connect_uri(uri)
        handle.opt_info()
        assert handle.get_size() == 2 * MIB


@pytest.mark.root
def test_destination_reads_while_the_source_reaches_one_node(new_cluster, network, create_volume):
    volume = create_volume()
    with connect(volume.get_uri("gateway0")) as source:
        source.pwrite(b"a" * BLOCK_SIZE, 0)
        new_cluster.run("volume", "handover", "start", volume.name, "--to", "gateway1")
        source.pwrite(b"b" * BLOCK_SIZE, 0)
        network.partition(["gateway0"], list(NODES[1:]))
        new_cluster.stop(*NODES[1:])  # Ends the source's claims there.
        new_cluster.start(*NODES[1:])
        with connect(volume.get_uri("gateway1")) as destination:
            buffer = nbd.Buffer(1)
            try:
                wait_for_completion(new_cluster, destination, destination.aio_pread(buffer, 0))
            finally:
                network.heal()
            assert buffer.to_bytearray() == b"b"
            source.pwrite(b"c" * BLOCK_SIZE, 0)
            assert destination.pread(1, 0) == b"c"


def test_first_write_of_a_destination_ignores_an_abandoned_read(cluster, volume):
    with connect(volume.get_uri("gateway0")) as source:
        source.pwrite(b"a" * BLOCK_SIZE, 0)
    cluster.run("volume", "handover", "start", volume.name, "--to", "gateway1")
    reader = nbd.NBD()
    reader.connect_uri(volume.get_uri("gateway1"))
    with connect(volume.get_uri("gateway1")) as writer:
        cluster.pause(*NODES[:2])
        reader.aio_pread(nbd.Buffer(BLOCK_SIZE), 0)
        reader.flush()  # The gateway has received the read.
        del reader
        cookie = writer.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(b"b" * BLOCK_SIZE)), 0)
        time.sleep(0.2)
        cluster.resume(*NODES[:2])
        wait_for_completion(cluster, writer, cookie)
        assert writer.pread(1, 0) == b"b"
