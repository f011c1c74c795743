"""A FUSE pass-through under a store, with sectors that stay unreadable after a write. Needs gcc and
libfuse3-dev."""
from fault_injection import *

SOURCE = open(__file__.removesuffix(".py") + ".c").read()


def mount_bad_sector_file_systems(cluster):
    """Must be called before the cluster starts."""
    executable = os.path.join(cluster.root, "bad_sector_fs")
    run_command(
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
    for node in cluster.nodes:
        mount_point, backing_directory = cluster.get_path(node, "disk"), cluster.get_path(
            node, "backing"
        )
        os.makedirs(mount_point)
        os.makedirs(backing_directory)
        cluster.spawn_process(
            executable, "-f", mount_point, backing_directory, stderr=subprocess.DEVNULL
        )
        assert wait_until(
            lambda: os.path.ismount(mount_point), 10, 0.05
        ), f"{mount_point} was not mounted"
        path = cluster.get_path(node, "walbd.toml")
        content = open(path).read().replace('"store0.img"', '"disk/store0.img"')
        open(path, "w").write(content)


def make_block_unreadable(cluster, node, label):
    [offset] = find_block_offsets(cluster.get_path(node, "backing", "store0.img"), label)
    with open(cluster.get_path(node, "backing", "bad-offset"), "r+b") as file:
        file.write(offset.to_bytes(8, "little"))
