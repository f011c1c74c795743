"""Clients reconnect, and gateways compete for a volume."""

import time

import nbd
import pytest

from harness.cluster import BLOCK_SIZE, JOURNAL_SIZE, MIB
from harness.volume import connect

pytestmark = pytest.mark.cluster_options(gateways=2)


@pytest.mark.sanitize
def test_second_gateway_is_refused_until_owner_detaches(cluster, volume):
    load = volume.start_load()
    load.wait_for_writes(MIB)
    assert volume.get_info()["owner"] == "gateway0"
    with pytest.raises(nbd.Error):
        nbd.NBD().connect_uri(volume.get_uri("gateway1"))
    competitor = volume.start_load(("gateway1",))
    competitor.assert_blocked()
    assert competitor.get_counter("write_count") == 0
    assert load.get_counter("session_count") == 1
    load.stop()
    competitor.wait_for_writes(MIB)
    assert volume.get_info()["owner"] == "gateway1"
    volume.check_promises()


@pytest.mark.sanitize
@pytest.mark.parametrize("gateways", [("gateway0",), ("gateway0", "gateway1")], ids="+".join)
def test_r11_r13_client_reconnects_with_requests_in_flight(create_volume, cluster, gateways):
    volume = create_volume(size=MIB)
    load = volume.start_load(gateways, connections=4, depth=128, reconnect_interval=0.02)
    load.wait_for_increase("session_count", 100)
    volume.check_promises()


@pytest.mark.parametrize("next_gateway", ["gateway0", "gateway1"])
def test_r11_write_in_paused_gateway_does_not_replace_newer_write(cluster, volume, next_gateway):
    old_handle = nbd.NBD()
    old_handle.connect_uri(volume.get_uri())
    old_handle.pwrite(b"a" * BLOCK_SIZE, 0)
    cluster.pause("gateway0")
    for _ in range(16):
        old_handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(b"b" * BLOCK_SIZE)), 0)
    if next_gateway == "gateway0":
        del old_handle  # Closes the connection.
        cluster.resume("gateway0")

    def overwrite_block():
        try:
            with connect(volume.get_uri(next_gateway)) as handle:
                handle.pwrite(b"c" * BLOCK_SIZE, 0)
        except nbd.Error:
            return False
        return True

    cluster.wait_until(overwrite_block, f"{next_gateway} owns the volume")
    cluster.resume("gateway0")
    time.sleep(3)  # The old writes may now take effect.
    with connect(volume.get_uri(next_gateway)) as handle:
        assert handle.pread(BLOCK_SIZE, 0) == b"c" * BLOCK_SIZE


def test_r11_client_fails_over_from_paused_gateway(cluster, create_volume):
    volume = create_volume(size=16 * MIB)
    load = volume.start_load(("gateway0", "gateway1"), timeout=2)
    for _ in range(3):
        load.wait_for_writes(JOURNAL_SIZE)
        owner = cluster.wait_until(lambda: volume.get_info()["owner"], "the volume is attached")
        cluster.pause(owner)
        load.wait_for_increase("session_count", 1)
        load.wait_for_writes(MIB)
        cluster.resume(owner)
    load.wait_for_writes(JOURNAL_SIZE)
    volume.check_promises()


@pytest.mark.sanitize
def test_r12_two_gateways_attach_at_once_while_replica_is_down(cluster, create_volume):
    volume = create_volume(size=16 * MIB)
    cluster.kill("node2")
    for _ in range(5):
        cluster.pause("node0", "node1")
        loads = [volume.start_load((gateway,)) for gateway in ("gateway0", "gateway1")]
        time.sleep(0.3)  # Both attaches are now waiting.
        cluster.resume("node0", "node1")
        cluster.wait_until(lambda: any(load.get_counter("written_bytes") > 8 * MIB
                                       for load in loads), "one session has won")
        assert min(load.get_counter("write_count") for load in loads) == 0
        volume.history.stop_loads()
    cluster.start("node2")
    volume.check_promises()
