"""Discards that are aligned to 512 bytes but not to 4 KiB allocate space, and hang on a full store.

Steps: stores of 512 MiB have overcommit_ratio = 4. Volume `trimmed` (1 GiB) holds 64 MiB at its
end, and is never written again. The client discards free ranges of 4 MiB, shifted by 63 sectors
like those of a partition that starts at sector 63, and then discards the 64 MiB. Volume `other`
writes one block.

Expected: discards free space. They complete, and so does the write.
Actual: each discard of a hole allocates an extent. The discards fill all three stores and hang, so
the one that would free 64 MiB never runs, and the other volume's write hangs too.
With --control the discards are aligned to 4 KiB.
"""
from full_file_system import *

SHIFT = 0 if IS_CONTROL else 63 * 512


def get_allocated_mib(cluster):
    return [
        int(size) // MIB
        for size in re.findall(r'"allocated_bytes": (\d+)', json.dumps(cluster.status()["nodes"]))
    ]


def main():
    with Cluster(store="512M", journal="8M", node="overcommit_ratio = 4.0") as cluster:
        cluster.create("trimmed", "1G")
        cluster.create("other", "16M")
        handle, second_handle, other = (
            cluster.connect("trimmed"),
            cluster.connect("trimmed"),
            cluster.connect("other"),
        )
        write_range(handle, 64, 960)
        time.sleep(1)
        note("allocated MiB before the discards:", get_allocated_mib(cluster))
        for index in range(200):
            if not within(15, lambda: handle.trim(4 * MIB, index * 4 * MIB + SHIFT) or True):
                expect(False, f"discard {index + 1} of 200, of a hole, completes within 15 s")
                break
        note("allocated MiB after the discards of holes:", get_allocated_mib(cluster))
        expect(
            within(15, lambda: second_handle.trim(64 * MIB, 960 * MIB) or True),
            "the aligned discard of 64 MiB completes",
        )
        expect(
            within(15, lambda: other.pwrite(b"x" * BLOCK, 0) or True),
            "the other volume's write completes",
        )
        note("health:", cluster.status()["health"])


run_main(main)
