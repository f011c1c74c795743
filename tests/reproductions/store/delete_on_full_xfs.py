"""On a full XFS, deleting a volume returns no space.

Steps: make the stores preallocate a volume's extents, and fill their file systems. Write scattered
blocks of the volume (not with --control), so that XFS spends its last blocks on the files' extent
trees. Then delete the volume.
Expected: every file system gets the volume's space back.
Actual: XFS fails each hole punch with ENOSPC, and the file systems stay full.
"""
from full_file_system import get_free_mib, mount_store_file_systems
from scenario import *

VOLUME_MIB = 100
WRITE_TIMEOUT_MILLISECONDS = 60_000


def allocate_free_space(directory):
    with open(os.path.join(directory, "other-data"), "wb") as file:
        offset = 0
        for size in (MIB, BLOCK):
            try:
                while True:
                    os.posix_fallocate(file.fileno(), offset, size)
                    offset += size
            except OSError:
                pass


def write_strided_blocks(handle, stride_blocks):
    for offset in range(0, VOLUME_MIB * MIB, stride_blocks * BLOCK):
        handle.pwrite(make_block("data"), offset)


with Cluster(journal="256M", start=False) as cluster:
    mount_store_file_systems(cluster, 600, "xfs")
    cluster.up()
    cluster.create("volume", f"{VOLUME_MIB}M")
    handle = cluster.connect("volume")
    write_strided_blocks(handle, 100)
    time.sleep(2)  # Lets the stores flush the writes.
    for node in cluster.nodes:
        allocate_free_space(cluster.path(node, "disk"))
    if not IS_CONTROL:
        for index in range(2, 6000, 2):
            handle.aio_pwrite(make_block("scattered"), index * BLOCK, lambda error: 1)
        # Writes may wait for space, so an unbounded poll could outlast the script's timeout.
        while handle.aio_in_flight() and handle.poll(WRITE_TIMEOUT_MILLISECONDS):
            pass
    time.sleep(2)
    result = cluster.cli("volume", "delete", "volume", "--yes", "--force", timeout=60)
    note(f"volume delete exits {result.returncode}: {result.text}")
    has_space = wait_for(lambda: min(get_free_mib(cluster)) > VOLUME_MIB // 2, 15)
    expect(has_space, f"the space returns; free MiB: {get_free_mib(cluster)}")
finish("deletion on a full XFS")
