"""After `force-recover`, clients read a mix of an incremental import and its base.

node2 stops during the import. It then gets the layout from after the import while it cannot reach
its peers, which lose their disks. With --control, node2 returns only after that loss.
"""
import collections

from snapshot_helpers import *

VOLUME_BLOCKS = 8192
NODE2_GROUP_ID = 41000


def count_tags(cluster):
    while isinstance(handle := within(60, lambda: cluster.connect("db")), nbd.Error):
        time.sleep(0.5)  # The volume admits no client until its rollback has ended.
    content = b"".join(handle.pread(MIB, offset) for offset in range(0, VOLUME_BLOCKS * BLOCK, MIB))
    return collections.Counter(content[start:start + 3] for start in range(0, len(content), BLOCK))


def get_node2_seq(cluster):
    replicas = get_volume_status(cluster, "db")["replicas"]
    return next(replica["commit_seq"] for replica in replicas if replica["node"] == "node2")


def import_and_kill_node2(cluster, path):
    with open(path, "rb") as file:
        content = file.read()
    first_seq = get_node2_seq(cluster)
    command = cluster.spawn(WALBD, "--config", cluster.path("walbd.toml"), "volume", "import", "db",
                            "-", "--incremental", stdin=subprocess.PIPE)
    command.stdin.write(content[:len(content) // 2])
    command.stdin.flush()
    assert wait_for(lambda: get_node2_seq(cluster) > first_seq + 20, 120)
    cluster.kill("node2")
    command.communicate(content[len(content) // 2:], timeout=240)
    assert command.returncode == 0


def start_node2_without_peers(cluster):
    ports = f"{cluster.port('node0')}, {cluster.port('node1')}"
    run("nft", "-f", "-", check=True,
        input="table inet t { chain c { type filter hook output priority 0;\n"
              f"meta skgid {NODE2_GROUP_ID} tcp dport {{ {ports} }} drop\n}}\n}}\n")
    run(WALBD, "dev", "start", "node2", "--dir", cluster.dir, group=NODE2_GROUP_ID, check=True)
    time.sleep(5)  # The controller sends the layout.


def main():
    with Cluster() as cluster:
        cluster.create("source", VOLUME_BLOCKS * BLOCK)
        for tag, options in (("old", ["--incremental"]), ("new", ["--since", "old"])):
            fill_volume(cluster, "source", tag, VOLUME_BLOCKS)
            cluster.cli("snapshot", "create", "source", tag, check=True)
            cluster.cli("volume", "export", "source", f"{cluster.root}/{tag}", "--snapshot", tag,
                        *options, check=True)
        cluster.cli("volume", "import", "db", f"{cluster.root}/old", "--incremental", check=True)
        assert wait_for(lambda: get_copy_counts(cluster, "db") == {"old": 3}, 120)
        import_and_kill_node2(cluster, f"{cluster.root}/new")
        if not IS_CONTROL:
            start_node2_without_peers(cluster)
        cluster.kill(*cluster.nodes)
        for node in ("node0", "node1"):
            os.remove(cluster.path(node, "store0.img"))
        cluster.start(*cluster.nodes)
        recovery = ("volume", "force-recover", "db", "--yes", "--client-stopped")
        assert wait_for(lambda: run_cli(cluster, *recovery).returncode == 0, 120, 1)
        tags = count_tags(cluster)
        if tags != {b"old": VOLUME_BLOCKS}:
            print(f"BUG: the volume does not have the content of the import's base: {dict(tags)}")
            return True


run_main(main)
