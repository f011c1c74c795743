"""Requests that wait take bounded memory. The sanitizers' allocators would exceed these bounds."""

import itertools
import json
import re
import resource
import select
from pathlib import Path

import pytest

from harness.cluster import BLOCK_SIZE, MIB
from harness.disks import fill_file_system, mount_tmpfs
from harness.processes import start_child, stop_child
from harness.raw_nbd import (NBD_CMD_READ, RawNbdClient, connect_to_gateway, encode_request,
                             encode_write)


def get_memory_bytes(cluster, name, field="RssAnon"):
    status = Path(f"/proc/{cluster.get_pid(name)}/status").read_text()
    return int(re.search(rf"{field}:\s+(\d+) kB", status)[1]) * 1024


def send_until_blocked(clients, data):
    """Sends `data` to each client's socket until none has accepted a byte for 2 s. Returns the
    unsent rest for each socket."""
    unsent = {client.stream: memoryview(data) for client in clients}
    while streams := select.select([], [stream for stream in unsent if unsent[stream]], [], 2)[1]:
        for stream in streams:
            unsent[stream] = unsent[stream][stream.send(unsent[stream]):]
    return unsent


def connect_to_new_volumes(cluster, prefix, count, size, *options):
    cluster.run("volume", "create", prefix, "--count", count, "--size", size, *options)
    return [RawNbdClient(connect_to_gateway(cluster), f"{prefix}-{index}")
            for index in range(count)]


@pytest.mark.parametrize("write_size", [MIB, 32 * MIB])
def test_gateway_without_a_quorum_survives_under_a_memory_limit(cluster, write_size):
    clients = connect_to_new_volumes(cluster, "volume", 24, write_size)
    # RLIMIT_DATA counts address space, including the ranges whose memory has been returned.
    documented_bytes = (256 + (3 + 16) * len(clients)) * MIB
    limit_bytes = get_memory_bytes(cluster, "gateway0", "VmData") + documented_bytes
    resource.prlimit(cluster.get_pid("gateway0"), resource.RLIMIT_DATA, (limit_bytes, limit_bytes))
    cluster.pause("node1", "node2")
    content = b"a" * write_size
    write_count = 64 * MIB // write_size
    unsent = send_until_blocked(clients, encode_write(0, content) * write_count)
    cluster.check_processes()
    # Nothing has committed, so no replica lags.
    assert get_memory_bytes(cluster, "gateway0", "VmHWM") < (256 + 3 * len(clients)) * MIB
    cluster.resume("node1", "node2")
    for client in clients[0], clients[-1]:
        client.stream.sendall(unsent[client.stream])
        for _ in range(write_count):
            client.receive_reply()
        assert client.read(0, write_size) == content
    assert get_memory_bytes(cluster, "gateway0", "VmHWM") < 512 * MIB


@pytest.mark.parametrize("paused_nodes", [("node2",), ("node1", "node2")], ids=["lag", "no_quorum"])
def test_gateway_stays_within_its_configured_limit(new_cluster, paused_nodes):
    cluster, limit_bytes, volume_count = new_cluster, 384 * MIB, 100
    cluster.configure(volatile_cache=False)
    with cluster.edit_config("gateway0") as config:
        config["gateway"]["memory_limit"] = limit_bytes
    cluster.start_all()
    clients = connect_to_new_volumes(cluster, "volume", volume_count, MIB)
    for client in clients:
        client.write(0, b"first")
    cluster.pause(*paused_nodes)
    content, write_count = b"a" * (MIB // 4), 24
    unsent = send_until_blocked(clients, encode_write(0, content) * write_count)
    assert get_memory_bytes(cluster, "gateway0", "VmHWM") < limit_bytes + volume_count * 64 * 1024
    cluster.resume(*paused_nodes)
    clients[-1].stream.sendall(unsent[clients[-1].stream])
    for _ in range(write_count):
        clients[-1].receive_reply()
    assert clients[-1].read(0, len(content)) == content


def test_gateway_threads_reuse_each_others_freed_memory(new_cluster, monkeypatch):
    # By default jemalloc returns freed memory within 1 s, which the run would outlast.
    monkeypatch.setenv("MALLOC_CONF", "dirty_decay_ms:-1")
    cluster = new_cluster
    cluster.configure(volatile_cache=False)
    thread_count = 16
    with cluster.edit_config("gateway0") as config:
        config["gateway"]["threads"] = thread_count
    cluster.start_all()
    content = b"a" * 32 * MIB
    for client in connect_to_new_volumes(cluster, "volume", thread_count, len(content)):
        client.write(0, content)
        assert client.read(0, len(content)) == content
        # Each volume with a lagging replica may take 16 MiB more.
        cluster.wait_until(lambda: all(
            len({replica["commit_seq"] for replica in volume["replicas"]}) == 1
            for volume in cluster.get_status()["volumes"]), "no replica lags", 0.02)
    documented_bytes = (256 + 3 * thread_count) * MIB
    assert get_memory_bytes(cluster, "gateway0", "VmHWM") < documented_bytes


def test_process_starts_if_jemalloc_retains_no_mappings(new_cluster, monkeypatch):
    monkeypatch.setenv("MALLOC_CONF", "retain:false")
    assert "walbd" in new_cluster.run("--version").stdout


@pytest.mark.root
def test_large_writes_after_small_ones_stay_within_the_node_budget(new_cluster, create_volume,
                                                                   directory, resources):
    """A full file system stops node0's flusher, so that deep queues fill its journal twice."""
    cluster, journal_size = new_cluster, 1024 * MIB
    cluster.configure(volatile_cache=False, max_shard_count=1)
    mount_point = resources.enter_context(mount_tmpfs(directory / "node0", journal_size + 96 * MIB))
    with cluster.edit_config("node0") as config:
        config["node"]["stores"][0].update(path=str(mount_point / "store.img"),
                                           journal_size=journal_size)
    cluster.start_all()
    uris = [create_volume(f"volume{index}", 4 * MIB).get_uri() for index in range(8)]
    [sparse] = connect_to_new_volumes(cluster, "sparse", 1, 8 * MIB)
    cluster.stop("node2")  # Each write waits for node0.
    for index, write_size in enumerate([BLOCK_SIZE, 32 * BLOCK_SIZE]):
        fill_file_system(mount_point / "filler")
        sparse.write(index * MIB, b"a" * MIB)  # Its flush needs space.
        load = start_child([cluster.executable, "bench", *(f"--uri={uri}" for uri in uris),
                            "--overwrite", "--block-size", write_size, "--duration", 600,
                            "--threads", 1, "--poll-us", 0, "--quiet"])
        try:
            cluster.wait_until(lambda: cluster.get_statistic("node0", "journal_unflushed_bytes")
                               > 0.85 * journal_size, "the journal of node0 is full", 0.2)
        finally:
            (mount_point / "filler").unlink()
            stop_child(load)
        cluster.wait_until_flushed("node0")
    # The budget is 2.25 GiB for the default journal of 2 GiB.
    assert get_memory_bytes(cluster, "node0", "VmHWM") < journal_size * 2.25 / 2
    cluster.start("node2")


@pytest.mark.root
def test_full_journals_of_all_shards_stay_within_the_node_budget(new_cluster, create_volume,
                                                                 directory, resources):
    """Each load has a new volume in every shard, so a full file system stops all flushers."""
    cluster, journal_size, shard_count = new_cluster, 1024 * MIB, 8
    cluster.configure(volatile_cache=False)
    file_system_size = journal_size + 192 * MIB
    mount_point = resources.enter_context(mount_tmpfs(directory / "node0", file_system_size))
    with cluster.edit_config("node0") as config:
        config["node"]["stores"][0].update(path=str(mount_point / "store.img"),
                                           journal_size=journal_size)
    cluster.start_all()
    # A machine with few cores has fewer threads, and new replicas go to one shard of each.
    thread_count = sum(path.read_text().startswith("store0")
                       for path in Path(f"/proc/{cluster.get_pid('node0')}/task").glob("*/comm"))
    full_size = 0.85 * journal_size * thread_count / shard_count
    loads = [(write_size, [create_volume(f"volume{write_size}-{index}", 4 * MIB).get_uri()
                           for index in range(shard_count)])
             for write_size in [BLOCK_SIZE, 32 * BLOCK_SIZE]]
    cluster.stop("node2")  # Each write waits for node0.
    for write_size, uris in loads:
        fill_file_system(mount_point / "filler")
        end_size = cluster.get_statistic("node0", "journal_written_bytes") + full_size
        load = start_child([cluster.executable, "bench", *(f"--uri={uri}" for uri in uris),
                            "--overwrite", "--block-size", write_size, "--duration", 600,
                            "--threads", 1, "--poll-us", 0, "--quiet"])
        try:
            cluster.wait_until(lambda: cluster.get_statistic("node0", "journal_written_bytes")
                               > end_size, "the journals of node0 are full", 0.2)
            # The budget is 2.25 GiB for the default journal. VmHWM would count the mapped file too.
            assert get_memory_bytes(cluster, "node0") < journal_size * 2.25 / 2
        finally:
            (mount_point / "filler").unlink()
            stop_child(load)
        cluster.wait_until_flushed("node0")
    cluster.start("node2")


@pytest.mark.cluster_options(volatile_cache=False)
def test_unread_replies_to_small_reads_pin_no_receive_buffers(cluster, volume):
    client = RawNbdClient(connect_to_gateway(cluster), volume.name)
    client.write(0, b"a" * 2 * BLOCK_SIZE)
    initial_bytes = get_memory_bytes(cluster, "gateway0")
    read_count = 50_000
    request = encode_request(NBD_CMD_READ, BLOCK_SIZE - 1, 2)
    client.stream.sendall(request * read_count)
    assert get_memory_bytes(cluster, "gateway0") - initial_bytes < 96 * MIB
    assert all(client.receive_reply(2) == b"aa" for _ in range(read_count))


def test_rate_limited_writes_pin_no_receive_buffers(new_cluster):
    cluster = new_cluster
    cluster.configure()
    with cluster.edit_config("gateway0") as config:
        config["gateway"]["threads"] = 1
    cluster.start_all()
    [limited] = connect_to_new_volumes(cluster, "limited", 1, MIB, "--iops", 1)
    [busy] = connect_to_new_volumes(cluster, "busy", 1, MIB)
    initial_bytes = get_memory_bytes(cluster, "gateway0")
    for _ in range(1000):
        limited.stream.sendall(encode_write(0, bytes(BLOCK_SIZE)))
        for _ in range(3):  # These fill the rest of the receive chunk.
            busy.write(0, bytes(64 * 1024))
    assert get_memory_bytes(cluster, "gateway0") - initial_bytes < 96 * MIB
    cluster.run("volume", "set", "limited-0", "--iops", 0)


@pytest.mark.cluster_options(nodes=5, volatile_cache=False)
def test_writes_without_a_quorum_pin_no_buffers_of_a_node(new_cluster, cluster_options):
    """Both volumes share one connection to the surviving node, and so its buffers."""
    cluster = new_cluster
    cluster.configure(**cluster_options)
    with cluster.edit_config("gateway0") as config:
        config["gateway"]["threads"] = 1
    cluster.start_all()
    clients = connect_to_new_volumes(cluster, "volume", 10, MIB)
    nodes = [{replica["node"] for replica in json.loads(
        cluster.run("volume", "info", f"volume-{index}", "--json").stdout)["replicas"]}
        for index in range(len(clients))]
    blocked, busy, survivor = next(
        (blocked, busy, survivor) for blocked, busy in itertools.permutations(range(len(nodes)), 2)
        for survivor in nodes[blocked] & nodes[busy] if nodes[blocked] != nodes[busy])
    cluster.kill(*nodes[blocked] - {survivor})
    initial_bytes = get_memory_bytes(cluster, survivor)
    for index in range(900):
        clients[blocked].stream.sendall(encode_write(index % 256 * BLOCK_SIZE, bytes(BLOCK_SIZE)))
        for _ in range(4):  # These fill the rest of the node's chunk.
            clients[busy].write(0, b"a" * 64 * 1024)
    cluster.wait_until(lambda: get_memory_bytes(cluster, survivor) - initial_bytes < 96 * MIB,
                       f"{survivor} has freed the buffers of the flushed writes")
    cluster.start(*nodes[blocked] - {survivor})
