"""On full file systems, changes of a volume's settings fill the journals, and no deletion completes
afterwards.

Steps: three nodes with journals of 8 MiB, each on its own full ext4. One volume's writes wait.
Another volume's rate limit is changed up to 400 times (once with --control). A third volume is then
deleted to free space.
Expected: the deletion completes. A change may be refused.
"""
from full_file_system import *


def main():
    with Cluster(journal="8M", start=False) as cluster:
        mount_store_file_systems(cluster, 300, "ext4")
        cluster.up()
        for name in ["busy", "idle", "unused"]:
            cluster.create(name, "256M")
            handle = cluster.connect(name)
            write_range(handle, 40)
            handle.shutdown()
        assert cluster.healthy()
        time.sleep(2)
        for name in cluster.nodes:
            fill_file_system(cluster.path(name, "disk"))
        handle = cluster.connect("busy")
        assert within(10, lambda: write_range(handle, 200, 41)) is None, "the writes did not wait"
        deadline, slow_count = time.monotonic() + 150, 0
        for index in range(1 if IS_CONTROL else 400):
            start_time = time.monotonic()
            result = cluster.cli("volume", "set", "idle", "--iops", 1000 + index, timeout=40)
            slow_count += time.monotonic() > start_time + 8  # It has waited for one full journal.
            if result.returncode or slow_count == 4 or time.monotonic() > deadline:
                break
        note(f"change {index + 1} exited with {result.returncode}:", result.text[:200])
        result = cluster.cli("volume", "delete", "unused", "--yes", timeout=60)
        expect(result.returncode == 0, f"the deletion completes: {result.text[:300]}")
        note("free MiB:", get_free_mib(cluster))
    finish(f"after {index + 1} changes, the deletion exited with {result.returncode}")


run_main(main)
