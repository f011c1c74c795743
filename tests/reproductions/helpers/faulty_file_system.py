"""Mounts a FUSE pass-through under a store. Marker files in the backing directory inject faults.

`fail-reads` makes reads return EIO, `fail-syncs` does so for syncs, `slow` adds 10 ms to each
write, and `hang-writes` blocks writes. `fail-read-OFFSET` fails the reads that include that block.
No fault changes a stored byte. It needs gcc and libfuse3-dev.
"""
from full_file_system import *

SOURCE = open(__file__.removesuffix(".py") + ".c").read()


def mount_faulty_file_systems(cluster, names):
    executable = os.path.join(cluster.root, "faulty_fs")
    run(
        "gcc",
        "-O1",
        "-D_FILE_OFFSET_BITS=64",
        "-I/usr/include/fuse3",
        "-xc",
        "-",
        "-lfuse3",
        "-o",
        executable,
        input=SOURCE,
        check=True,
    )
    for name in names:
        directory, backing_directory = cluster.path(name, "disk"), cluster.path(name, "backing")
        os.makedirs(directory)
        os.makedirs(backing_directory, exist_ok=True)
        cluster.spawn(executable, "-f", directory, backing_directory, stderr=subprocess.DEVNULL)
        assert wait_for(
            lambda: os.path.ismount(directory), 10, 0.05
        ), f"{directory} was not mounted"
        cluster.undo.append(lambda directory=directory: run("umount", "-l", directory))
        cluster.edit(name, '"store0.img"', '"disk/store0.img"')


def set_fault(cluster, name, marker, is_enabled):
    path = cluster.path(name, "backing", marker)
    open(path, "w").close() if is_enabled else os.remove(path)


def set_block_read_fault(cluster, name, content, is_enabled):
    """Sets or clears `fail-read-OFFSET` for each block of the store that equals `content`."""
    if not is_enabled:
        for marker in os.listdir(cluster.path(name, "backing")):
            if marker.startswith("fail-read-"):
                set_fault(cluster, name, marker, False)
        return
    with open(cluster.path(name, "backing", "store0.img"), "rb") as image:
        blocks = iter(lambda: image.read(BLOCK), b"")
        offsets = [index * BLOCK for index, block in enumerate(blocks) if block == content]
    assert offsets, f"no block of {name} equals `content`"
    for offset in offsets:
        set_fault(cluster, name, f"fail-read-{offset}", True)
