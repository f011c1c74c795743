"""A confined gateway cannot read a clone's inherited blocks while its parent's nodes' clocks lead.

A preloaded library sets the wall clock of the parent's three nodes 2 minutes ahead. With --control,
they restart with that library and no offset.
"""
import os

from harness import BLOCK, IS_CONTROL, MIB, WALBD, Cluster, note, run, run_main, within

CLOCK_OFFSET_SECONDS = 0 if IS_CONTROL else 120
CLOCK_LIBRARY_SOURCE = """
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock_id, struct timespec* value) {
  const int result = syscall(SYS_clock_gettime, clock_id, value);
  if (clock_id == CLOCK_REALTIME) value->tv_sec += OFFSET_SECONDS;
  return result;
}
"""
READ_TIMEOUT_SECONDS = 75  # It exceeds the lifetime of a ticket.


def list_replica_nodes(cluster, volume_name):
    return sorted(replica["node"] for replica in cluster.replicas(volume_name))


def main():
    with Cluster("--gateways", 2, nodes=6) as cluster:
        # The new certificate is confined.
        run(WALBD, "cluster", "reissue", "gateway1", "--dir", cluster.dir, check=True)
        cluster.stop("gateway1")
        cluster.start("gateway1")
        cluster.create("image", "256M")
        handle = cluster.connect("image")
        handle.pwrite(b"i" * MIB, 0)
        handle.shutdown()
        cluster.cli("snapshot", "create", "image", "v1", check=True)
        cluster.cli("volume", "clone", "image", "vm", "--snapshot", "v1", check=True)
        cluster.cli("volume", "grant", "vm", "--to", "gateway1", check=True)
        parent_nodes, clone_nodes = (list_replica_nodes(cluster, name) for name in ("image", "vm"))
        note("the parent is on", parent_nodes, "and the clone on", clone_nodes)
        assert not set(parent_nodes) & set(clone_nodes)
        library_path = cluster.root + "/clock_offset.so"
        run(
            "gcc",
            "-shared",
            "-fPIC",
            f"-DOFFSET_SECONDS={CLOCK_OFFSET_SECONDS}",
            "-x",
            "c",
            "-",
            "-o",
            library_path,
            input=CLOCK_LIBRARY_SOURCE,
            check=True,
        )
        environment = os.environ | {"LD_PRELOAD": library_path}
        for name in parent_nodes:
            cluster.stop(name)
            run(WALBD, "dev", "start", name, "--dir", cluster.dir, env=environment, check=True)
        assert cluster.healthy()
        note("a trusted gateway reads", bytes(cluster.connect("vm@ro").pread(1, 0)))
        content = within(
            READ_TIMEOUT_SECONDS,
            lambda: bytes(cluster.connect("vm@ro", "gateway1").pread(BLOCK, 0))[:1],
        )
        note(
            f"the confined gateway reads {content} within {READ_TIMEOUT_SECONDS} s; the cluster's "
            f"health is {cluster.status()['health']}"
        )
        note(cluster.log("gateway1", 2))
        return content != b"i"


run_main(main)
