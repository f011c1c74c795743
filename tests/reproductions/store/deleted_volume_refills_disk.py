"""A deleted volume's unflushed writes fill the file system again, and stop the store until a
restart.

Steps: three nodes with journals of 64 MiB, each sparse store file on a file system of 400 MiB
(ext4). Volume `runaway` gets random 4 KiB writes until the file systems are full and its writes
wait. Its client exits and the operator runs `volume delete runaway --force`. Volume `live`, which
holds 8 MiB, then overwrites these 8 MiB ten times, which needs no new space.

Expected: the deleted volume's space returns, and the writes of `live` complete.
Actual: the command exits 0, but within seconds the stores write the deleted volume's journal
entries into the freed space. The file systems are full again, no volume is left to delete, and the
writes of `live` hang. A restart of the node discards the volume once more.
With --control `runaway` stops writing while the file systems still have space.
"""
from full_file_system import *


def main():
    with Cluster(journal="64M", store="16G", start=False) as cluster:
        mount_store_file_systems(cluster, 400, "ext4")
        cluster.up()
        cluster.create("runaway", "8G")
        cluster.create("live", "64M")
        live = cluster.connect("live")
        write_range(live, 8)
        note("free MiB at the start:", get_free_mib(cluster))
        client = cluster.spawn(
            "fio",
            "--name=runaway",
            "--ioengine=nbd",
            f"--uri={cluster.uri('runaway')}",
            "--thread",
            "--rw=randwrite",
            "--bs=4k",
            "--iodepth=32",
            "--size=8G",
            f"--io_size={'16M' if IS_CONTROL else '1G'}",
            stdout=subprocess.DEVNULL,
        )
        assert wait_for(
            lambda: client.poll() == 0 or max(get_free_mib(cluster)) == 0, 60
        ), "the load had no effect"
        time.sleep(15)
        client.kill()
        note("free MiB before the deletion:", get_free_mib(cluster))
        result = cluster.cli("volume", "delete", "runaway", "--yes", "--force")
        note(f"volume delete exits {result.returncode}: {result.text}")
        time.sleep(15)
        expect(
            min(get_free_mib(cluster)) > 200,
            f"the space has returned after 15 s; free MiB: {get_free_mib(cluster)}",
        )
        expect(
            within(30, lambda: all(write_range(live, 8) for _ in range(10))) is True,
            "80 MiB of overwrites on `live` complete within 30 s",
        )
        if failures:
            note("node0's log:\n" + cluster.log("node0", 2))
            cluster.show()
            cluster.kill(*cluster.nodes)
            cluster.start(*cluster.nodes)
            time.sleep(10)
            note("free MiB 10 s after a restart of all nodes:", get_free_mib(cluster))


run_main(main)
