"""Labeled blocks, disk damage and per-process packet filters for a private cluster."""
from block_search import find_block_copies
from cluster_harness import *


def make_block(label):
    return label.encode().ljust(32, b".") * (BLOCK_SIZE // 32)


def get_label(data):
    return bytes(data[:32]).rstrip(b".\0").decode(errors="replace") or "zeros"


def fill_blocks(handle, first_block, block_count, label):
    for index in range(first_block, first_block + block_count, 256):
        handle.pwrite(
            make_block(label) * min(256, first_block + block_count - index), index * BLOCK_SIZE
        )
    return True


def read_label(cluster, volume_name, block_index, timeout, gateway="gateway0"):
    """Returns the block's label, or None if no read succeeds within `timeout` seconds."""
    deadline = time.monotonic() + timeout

    def read_with_retries():
        while time.monotonic() < deadline:
            try:
                handle = cluster.connect_nbd(volume_name, gateway)
                label = get_label(handle.pread(BLOCK_SIZE, block_index * BLOCK_SIZE))
                handle.shutdown()
                return label
            except nbd.Error:
                time.sleep(0.3)

    result = call_with_timeout(timeout, read_with_retries)
    return result if isinstance(result, str) else None


def find_block_offsets(image_path, label):
    """Returns the offset of each block of the file that equals make_block(label)."""
    return find_block_copies(image_path, make_block(label))


def damage_block(cluster, node, label):
    """Changes one byte of each block of the node's disk that has `label`. Returns their count."""
    image_path = cluster.get_path(node, "store0.img")
    offsets = find_block_offsets(image_path, label)
    with open(image_path, "r+b") as file:
        for offset in offsets:
            os.pwrite(file.fileno(), b"!", offset + 100)
    return len(offsets)


def count_intact_copies(cluster, label):
    return {
        node: len(find_block_offsets(cluster.get_path(node, "store0.img"), label))
        for node in cluster.nodes
    }


def get_replica(cluster, volume_name, node):
    return next(
        (
            replica
            for replica in cluster.get_volume(volume_name)["replicas"]
            if replica["node"] == node
        ),
        None,
    )


def get_member_nodes(cluster, volume_name):
    return [replica["node"] for replica in cluster.get_volume(volume_name)["replicas"]]


def get_store(cluster, node):
    return next(entry for entry in cluster.get_status()["nodes"] if entry["name"] == node)[
        "stores"
    ][0]


def set_output_rules(*rules, nat_rules=()):
    """Replaces the nftables rules of the private network namespace. `meta skgid` selects a
    process."""
    text = (
        "flush ruleset\ntable ip test {\nchain filter_output { type filter hook output priority"
        " 0;\n"
        + "\n".join(rules)
        + "\n}\n"
    )
    if nat_rules:
        text += (
            "chain nat_output { type nat hook output priority -100;\n"
            + "\n".join(nat_rules)
            + "\n}\n"
        )
    run_command("nft", "-f", "-", input=text + "}\n", check=True)


def start_with_group(cluster, name, group_id):
    """Starts the process with `group_id`, so that an nftables rule can match its sockets."""
    run_command(WALBD, "dev", "start", name, "--dir", cluster.directory, check=True, group=group_id)


def get_record_state(cluster):
    """Returns the `state` field of the cluster's only volume record in etcd."""
    result = cluster.run_etcdctl(
        "get", "--prefix", "/walbd/catalog/volumes/", "--print-value-only", check=True
    )
    return json.loads(result.stdout)["state"]


def copy_file(source_path, destination_path):
    run_command("cp", "-a", "--sparse=always", source_path, destination_path, check=True)


def list_source_ports(cluster, client_name, node):
    """Returns the local ports of the TCP connections from process `client_name` to the store of
    `node`."""
    descriptor_directory = f"/proc/{cluster.get_pid(client_name)}/fd"
    links = {
        os.readlink(f"{descriptor_directory}/{name}") for name in os.listdir(descriptor_directory)
    }
    rows = [line.split() for line in open("/proc/net/tcp").readlines()[1:]]
    return [
        int(row[1].split(":")[1], 16)
        for row in rows
        if int(row[2].split(":")[1], 16) == cluster.get_port(node) and f"socket:[{row[9]}]" in links
    ]


def clone_node(cluster, node, clone_name, *replacements):
    """Copies the node's directory, as a snapshot of its machine would, and edits the copy's
    configuration."""
    cluster.send_signal(signal.SIGSTOP, node)
    copy_file(cluster.get_path(node), cluster.get_path(clone_name))
    cluster.send_signal(signal.SIGCONT, node)
    for file_name in ("pid", "log"):
        open(cluster.get_path(clone_name, file_name), "w").close()
    path = cluster.get_path(clone_name, "walbd.toml")
    content = open(path).read()
    for old_text, new_text in replacements:
        assert old_text in content, old_text
        content = content.replace(old_text, new_text)
    open(path, "w").write(content)


def start_clone(cluster, clone_name):
    """Returns whether the node became ready."""
    log_file = open(cluster.get_path(clone_name, "log"), "w")
    process = cluster.spawn_process(
        WALBD,
        "node",
        "--config",
        cluster.get_path(clone_name, "walbd.toml"),
        stdout=log_file,
        stderr=subprocess.STDOUT,
    )
    assert wait_until(
        lambda: process.poll() is not None or " is ready" in cluster.read_log(clone_name, 50), 40
    )
    return process.poll() is None
