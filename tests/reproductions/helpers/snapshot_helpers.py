"""Helpers of the snapshot reproductions: stamped blocks, exports and snapshot lists."""
from harness import *


def make_block(tag, block):
    return struct.pack("<8sQ", tag.encode().ljust(8, b"."), block) * (BLOCK // 16)


def write_blocks(handle, tag, first_block, block_count):
    for first in range(first_block, first_block + block_count, 256):
        end = min(first + 256, first_block + block_count)
        handle.pwrite(
            b"".join(make_block(tag, block) for block in range(first, end)), first * BLOCK
        )


def fill_volume(cluster, name, tag, block_count, first_block=0, gateway="gateway0"):
    handle = cluster.connect(name, gateway)
    write_blocks(handle, tag, first_block, block_count)
    handle.shutdown()


def run_cli(cluster, *argv, **options):
    start_time = time.monotonic()
    result = cluster.cli(*argv, **options)
    note(
        *argv, f"-> {result.returncode} ({time.monotonic() - start_time:.1f} s)", result.text[-500:]
    )
    return result


def spawn_cli(cluster, *argv):
    return cluster.spawn(
        WALBD,
        "--config",
        cluster.path("walbd.toml"),
        *argv,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    )


def list_snapshots(cluster, name):
    return json.loads(cluster.cli("snapshot", "list", name, "--json", check=True).stdout)


def get_copy_counts(cluster, name):
    return {entry["name"]: entry["copy_count"] for entry in list_snapshots(cluster, name)}


def get_volume_status(cluster, name):
    return json.loads(cluster.cli("volume", "info", name, "--json", check=True).stdout)


def get_replica_states(cluster, name):
    return {replica["node"]: replica["condition"] for replica in cluster.replicas(name)}


def has_three_current_replicas(cluster, name):
    return list(get_replica_states(cluster, name).values()) == ["current"] * 3


def fill_overcommitted_stores(cluster):
    """Writes a new volume until no store has a free extent. Its last write stays outstanding."""
    cluster.create("ballast", "600M")
    threading.Thread(
        target=within, args=(300, lambda: fill_volume(cluster, "ballast", "x", 150000)), daemon=True
    ).start()
    assert wait_for(lambda: cluster.cli("status").text.count("overcommitted and full") == 3, 90, 1)
    time.sleep(2)
