"""Mounts a FUSE pass-through under a store. Marker files in the backing directory inject faults.

`fail-reads` makes reads return EIO, `fail-syncs` does so for syncs, `slow` adds 10 ms to each
write, and `hang-writes` blocks writes. No fault changes a stored byte. It needs gcc and
libfuse3-dev.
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
