"""A clone's discards write zeros to three stores without regard to the volume's bandwidth limit.

The control writes the zeros with WRITE, which is limited.
"""
from snapshot_helpers import *

VOLUME_MIB, LIMIT_MIB_S, DURATION_S = 64, 1, 8


def get_allocated_mib(cluster):
    return os.stat(cluster.path("node0", "store0.img")).st_blocks * 512 / MIB


def main():
    with Cluster(journal="8M") as cluster:
        cluster.create("image", VOLUME_MIB * MIB)
        fill_volume(cluster, "image", "base", VOLUME_MIB * MIB // BLOCK)
        run_cli(cluster, "snapshot", "create", "image", "v1", check=True)
        run_cli(
            cluster,
            "volume",
            "clone",
            "image",
            "vm",
            "--snapshot",
            "v1",
            "--bandwidth",
            f"{LIMIT_MIB_S}M",
            check=True,
        )
        handle = cluster.connect("vm")
        time.sleep(2)
        first_mib, start_time, done_mib = get_allocated_mib(cluster), time.monotonic(), 0
        while done_mib < VOLUME_MIB and time.monotonic() - start_time < DURATION_S:
            (
                handle.pwrite(bytes(MIB), done_mib * MIB)
                if IS_CONTROL
                else handle.trim(MIB, done_mib * MIB)
            )
            done_mib += 1
        elapsed_s = time.monotonic() - start_time
        time.sleep(2)
        written_mib = get_allocated_mib(cluster) - first_mib
        return not expect(
            written_mib <= LIMIT_MIB_S * elapsed_s + 16,
            (
                f"a store got {written_mib:.0f} MiB in {elapsed_s:.1f} s, at a limit of"
                f" {LIMIT_MIB_S} MiB/s"
            ),
        )


run_main(main)
