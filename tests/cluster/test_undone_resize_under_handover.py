"""A restore of etcd undoes a resize that the gateway of a handover's destination has seen."""

import shutil
import time

import pytest

from harness.cluster import NODES
from test_undone_resize import WATCH_DELAY_SECONDS, commit_resize

WRITE_TIMEOUT_SECONDS = 25


@pytest.mark.cluster_options(gateways=2)
@pytest.mark.parametrize("front_end", ["nbd", "vhost-user"])
@pytest.mark.parametrize("is_resized", [False, True])
def test_destination_writes_after_an_undone_resize(cluster, hosts, directory, is_resized):
    source = hosts.start_owner()
    hosts.run_volume("handover", "start", "--to", "gateway1")
    destination, uri = hosts.start_destination("gateway1")
    data, backup = cluster.directory / "etcd0" / "data", directory / "backup"
    cluster.stop("controller0", "etcd0")
    shutil.copytree(data, backup)
    cluster.start("etcd0")
    cluster.stop(*NODES)
    if is_resized:
        commit_resize(cluster, hosts.volume)
    if is_resized and hosts.front_end == "nbd":  # An incoming vhost-user disk has no session.
        cluster.wait_until(lambda: "grown to" in cluster.read_log("gateway1"), "it has the resize")
    time.sleep(WATCH_DELAY_SECONDS)
    cluster.pause("gateway0", "gateway1")
    cluster.stop("etcd0")
    shutil.rmtree(data)
    backup.rename(data)
    cluster.start("etcd0", "controller0", *NODES)
    hosts.run_volume("set", "--writable")
    cluster.resume("gateway0", "gateway1")
    source.write(1, "b")
    source.migrate_to(destination, uri)
    source.kill()

    request = destination.submit_write(2, "c")
    deadline = time.monotonic() + WRITE_TIMEOUT_SECONDS
    while request not in destination.list_completions():
        assert time.monotonic() < deadline, "the destination's write still waits"
        time.sleep(0.2)
