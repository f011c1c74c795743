"""Helpers for clusters whose store files are each on a small file system of their own."""
import traceback
from harness import *

IS_CONTROL = "--control" in sys.argv


def mount_store_file_systems(cluster, size_mib, kind="tmpfs", names=None):
    """Moves each node's store file to a new tmpfs, or to a new file system on a loop device."""
    for name in names or cluster.nodes:
        directory = cluster.path(name, "disk")
        if kind == "tmpfs":
            cluster.mount_tmpfs(directory, f"{size_mib}M")
        else:
            image = cluster.path(name, "disk.img")
            os.makedirs(directory)
            run("truncate", "-s", f"{size_mib}M", image, check=True)
            run(
                f"mkfs.{kind}",
                "-q",
                *(["-b", 4096, "-m", 0] if kind == "ext4" else []),
                image,
                check=True,
            )
            run("mount", "-o", "loop", image, directory, check=True)
            cluster.undo.append(lambda directory=directory: run("umount", "-l", directory))
        cluster.edit(name, '"store0.img"', '"disk/store0.img"')


def fill_file_system(directory):
    """Writes an unrelated file until the file system has no free block."""
    with open(os.path.join(directory, "other-data"), "ab", buffering=0) as file:
        for size in (MIB, BLOCK, BLOCK):
            try:
                while True:
                    file.write(b"x" * size)
            except OSError:
                os.fsync(file.fileno())


def get_free_mib(cluster):
    return [shutil.disk_usage(cluster.path(name, "disk")).free // MIB for name in cluster.nodes]


def write_range(handle, size_mib, first_mib=0):
    for offset in range(first_mib, first_mib + size_mib):
        handle.pwrite(os.urandom(16) * (MIB // 16), offset * MIB)
    return True


def run_main(main):
    try:
        main()
    except Exception:
        traceback.print_exc()
        os._exit(2)
    finish(f"{len(failures)} failed expectations")
