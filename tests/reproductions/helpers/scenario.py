"""Helpers for scripted fault scenarios. An uncaught exception is a set-up failure: exit code 2."""
from block_search import find_block_copies
from harness import *
import mmap
import traceback

IS_CONTROL = "--control" in sys.argv


def make_block(label):
    return label.encode().ljust(32, b".") * (BLOCK // 32)


def get_label(data):
    return bytes(data[:32]).rstrip(b".\0").decode(errors="replace") or "zeros"


def write_block(cluster, volume, index, label, gateway="gateway0"):
    handle = cluster.connect(volume, gateway)
    handle.pwrite(make_block(label), index * BLOCK)
    handle.shutdown()


def read_label(cluster, volume, index, timeout, gateway="gateway0"):
    """Returns the block's label, or None if no read succeeds within `timeout` seconds."""
    end_time = time.monotonic() + timeout

    def read_with_retries():
        while time.monotonic() < end_time:
            try:
                handle = cluster.connect(volume, gateway)
                label = get_label(handle.pread(BLOCK, index * BLOCK))
                handle.shutdown()
                return label
            except nbd.Error:
                time.sleep(0.3)

    return within(timeout, read_with_retries)


def fill_volume(handle, first_block, block_count, label):
    for index in range(first_block, first_block + block_count, 256):
        handle.pwrite(
            make_block(label) * min(256, first_block + block_count - index), index * BLOCK
        )


def damage_copies(cluster, node, label, byte_count=1):
    """Changes `byte_count` bytes of each block of `node` with `label`. Returns the block count."""
    directory = "backing" if os.path.isdir(cluster.path(node, "backing")) else ""
    image_path = cluster.path(node, directory, "store0.img")
    offsets = find_block_copies(image_path, make_block(label))
    with open(image_path, "r+b") as file:
        for offset in offsets:
            os.pwrite(file.fileno(), b"!" * byte_count, offset + 100)
    return len(offsets)


def copy_disk(cluster, node, destination):
    cluster.signal(signal.SIGSTOP, node)
    run("cp", "--sparse=always", cluster.path(node, "store0.img"), destination, check=True)
    cluster.signal(signal.SIGCONT, node)


def back_up_etcd(cluster):
    cluster.stop("etcd0")
    shutil.copytree(cluster.path("etcd0", "data"), cluster.root + "/etcd-backup")
    cluster.start("etcd0")


def restore_etcd(cluster):
    cluster.kill("etcd0")
    shutil.rmtree(cluster.path("etcd0", "data"))
    shutil.copytree(cluster.root + "/etcd-backup", cluster.path("etcd0", "data"))
    cluster.start("etcd0")


def get_member_nodes(cluster, volume):
    return [replica["node"] for replica in cluster.replicas(volume)]
