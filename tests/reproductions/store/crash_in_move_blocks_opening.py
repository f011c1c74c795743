"""After a crash in a shard move, a store on a full file system does not open, so no deletion can
free it.

Steps: three nodes, each with its store on its own tmpfs. A read load makes a node move a replica to
another shard. That node is killed when the target shard has checkpointed the replica (with
--control: before any load). Another file fills its file system, and the node is started again. An
unrelated volume is deleted.
Expected: the store serves again, and the deletion frees its file system.
"""
from read_load import *
from store_layout import MoveWatcher


def run_briefly(cluster, name):
    """Continues the node for about 0.3 ms, and leaves it stopped."""
    pid, deadline = cluster.pid(name), time.monotonic() + 0.0003
    os.kill(pid, signal.SIGCONT)
    while time.monotonic() < deadline:
        pass
    cluster.signal(signal.SIGSTOP, name)


def kill_node_in_move(cluster):
    """Returns the node that was killed between the third and the fourth step of a move, or None."""
    watchers = {
        name: MoveWatcher(cluster.path(name, "disk", "store0.img")) for name in cluster.nodes
    }
    deadline = time.monotonic() + 45
    while time.monotonic() < deadline:
        for name, watcher in watchers.items():
            if not watcher.read_new_move_ids():
                continue
            cluster.signal(signal.SIGSTOP, name)
            for _ in range(2000):
                if watcher.has_duplicate_replica():
                    cluster.kill(name)
                    return name
                if 2 * watcher.deletion_count == len(watcher.move_ids):
                    break  # Every move has finished.
                run_briefly(cluster, name)
            cluster.signal(signal.SIGCONT, name)
        time.sleep(0.001)
    return None


def main():
    with Cluster(journal="64M", store="8G", node=NODE_SETTINGS, start=False) as cluster:
        mount_store_file_systems(cluster, 300)
        cluster.up()
        create_volumes_in_first_shard(cluster)
        readers = attach_readers(cluster)
        if IS_CONTROL:
            cluster.kill(node := "node0")
        else:
            start_load(cluster, readers)
            node = kill_node_in_move(cluster)
        if not node:
            return note("no shard move was interrupted within 45 s")
        for reader in readers.values():
            reader.process.kill()
        fill_file_system(cluster.path(node, "disk"))

        def count_starts():
            return open(cluster.path(node, "log")).read().count(" serves ")

        start_count = count_starts()
        cluster.start(node, wait=False)
        if not expect(
            wait_for(lambda: count_starts() > start_count, 40),
            f"the store of {node} serves within 40 s",
        ):
            note(f"log of {node}:\n" + cluster.log(node, 3))
            cluster.show()
        result = cluster.cli("volume", "delete", "unused", "--yes", timeout=60)
        note("deletion:", result.text[:300])
        has_space = wait_for(lambda: shutil.disk_usage(cluster.path(node, "disk")).free > MIB, 15)
        expect(
            has_space,
            f"the deletion frees the file system of {node}; free MiB: {get_free_mib(cluster)}",
        )
        is_serving = count_starts() > start_count
        if not is_serving:
            os.remove(cluster.path(node, "disk", "other-data"))
            note(
                "seconds until it serves after the removal of the other file:",
                wait_for(lambda: count_starts() > start_count, 20),
            )
    finish(
        f"the store serves on the full file system: {is_serving}; the deletion freed space there:"
        f" {bool(has_space)}"
    )


run_main(main)
