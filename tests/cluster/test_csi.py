"""The CSI driver. journal/csi-driver.md has the runs with csi-sanity and a kubelet."""

import contextlib
import json

import nbd
import pytest

from harness.cluster import BLOCK_SIZE, MIB
from harness.csi import (BLOCK, DRIVER_DIRECTORY, FILE_SYSTEM, GUEST_PATHS, GUEST_PROGRAMS,
                         MIGRATABLE_BLOCK, AccessMode, CsiClient, get_status_name)
from harness.host_guest import HostGuest
from harness.processes import start_child, stop_child
from harness.snapshots import list_snapshots
from harness.volume import connect

# Passes the connections of the guest's port 1 to the driver's socket.
FORWARDER = """
import os, select, socket
connection = socket.socket(socket.AF_UNIX)
connection.connect("/tmp/csi.sock")
peers = {0: connection.fileno(), connection.fileno(): 1}
while data := os.read(source := select.select(peers, [], [])[0][0], 65536):
    os.write(peers[source], data)
"""


@pytest.fixture
def file_system():
    return "ext4"  # `ldd` executes files of `directory`.


def start_controller_service(cluster, directory, resources):
    def get_url(name):
        return cluster.run("api", "url", "--controller", name).stdout.strip()

    urls = [get_url(name) for name in cluster.list_processes() if name.startswith("controller")]
    resources.callback(stop_child, start_child([
        DRIVER_DIRECTORY / "walbd-csi", "--socket", directory / "csi.sock", "--api", ",".join(urls),
        "--credentials", cluster.directory / "provisioner"]))
    return CsiClient(f"unix:{directory}/csi.sock")


@pytest.fixture
def csi(cluster, directory, resources):
    return start_controller_service(cluster, directory, resources)


def open_volume(cluster, csi, name, gateway, capability=BLOCK):
    handle = nbd.NBD()
    attachment = csi.publish_volume(name, gateway, capability)["attachment"]
    handle.connect_uri(cluster.run("volume", "uri", name, "--gateway", gateway, "--attachment",
                                   attachment).stdout.strip())
    return handle


@pytest.mark.cluster_options(controllers=2)
def test_snapshots_and_clones_outlive_a_controller(cluster, csi):
    parameters = {"iops": "5000", "csi.storage.k8s.io/pvc/namespace": "shop"}
    assert csi.create_volume("base", MIB + 1, parameters=parameters).capacity_bytes == MIB + 4096
    volume, = json.loads(cluster.run("volume", "list", "--label=csi.walbd/namespace=shop",
                                     "--json").stdout)
    assert volume["settings"]["iops"] == 5000
    cluster.kill("controller0")
    handle = open_volume(cluster, csi, "base", "gateway0")
    handle.pwrite(b"a" * BLOCK_SIZE, 0)
    snapshot = csi.call_twice("CreateSnapshot", name="first", source_volume_id="base").snapshot
    handle.pwrite(b"b" * BLOCK_SIZE, 0)
    sources = {"restored": {"snapshot": {"id": snapshot.snapshot_id}},
               "copy": {"volume": {"id": "base"}}}
    for name, source in sources.items():
        csi.create_volume(name, 2 * MIB, volume_content_source=source)
    with connect(cluster.run("volume", "uri", "restored").stdout.strip()) as restored:
        assert restored.pread(1, 0) == b"a"
    assert csi.get_failure("CreateSnapshot", name="first", source_volume_id="copy") == (
        "ALREADY_EXISTS")
    csi.call_twice("ControllerUnpublishVolume", volume_id="base", node_id="gateway0")
    assert csi.get_failure("DeleteSnapshot", snapshot_id="base/first") == "FAILED_PRECONDITION"
    csi.call_twice("DeleteVolume", volume_id="restored")
    assert csi.get_failure("DeleteVolume", volume_id="base") == "FAILED_PRECONDITION"
    csi.call_twice("DeleteSnapshot", snapshot_id="base/first")
    csi.call_twice("DeleteVolume", volume_id="base")
    assert open_volume(cluster, csi, "copy", "gateway0").pread(1, 0) == b"b"


def test_invalid_requests_create_nothing(cluster, csi):
    csi.create_volume("existing", MIB)
    multiple_writers = MIGRATABLE_BLOCK["access_mode"]
    request = {"name": "new", "volume_capabilities": [FILE_SYSTEM]}
    for fields, expected in [
            ({"name": ""}, "INVALID_ARGUMENT"),
            ({"parameters": {"iop": "5"}}, "INVALID_ARGUMENT"),
            ({"volume_capabilities": [MIGRATABLE_BLOCK]}, "INVALID_ARGUMENT"),
            ({"volume_capabilities": [{"mount": {}, "access_mode": multiple_writers}],
              "parameters": {"migratable": "true"}}, "INVALID_ARGUMENT"),
            ({"capacity_range": {"required_bytes": 5000, "limit_bytes": 6000}}, "OUT_OF_RANGE"),
            ({"capacity_range": {"required_bytes": 1 << 40}}, "RESOURCE_EXHAUSTED"),
            ({"volume_content_source": {"snapshot": {"id": "existing/../.."}}}, "NOT_FOUND"),
            ({"volume_content_source": {"volume": {"id": "absent"}}}, "NOT_FOUND"),
            ({"name": "existing", "capacity_range": {"required_bytes": 2 * MIB}},
             "ALREADY_EXISTS")]:
        assert csi.get_failure("CreateVolume", **request | fields) == expected, fields
    assert [volume["name"] for volume in cluster.get_status()["volumes"]] == ["existing"]


@pytest.mark.cluster_options(gateways=2)
def test_volume_of_a_silent_node_moves_only_after_it_is_fenced(cluster, csi):
    csi.create_volume("data", MIB, BLOCK)
    old_context = csi.publish_volume("data", "gateway0", BLOCK)
    old = open_volume(cluster, csi, "data", "gateway0")
    old.pwrite(b"a" * BLOCK_SIZE, 0)
    cluster.pause("gateway0")
    assert get_status_name(lambda: csi.publish_volume("data", "gateway1")) == "FAILED_PRECONDITION"
    csi.call_twice("ControllerUnpublishVolume", volume_id="data", node_id="gateway0")
    new = open_volume(cluster, csi, "data", "gateway1")
    cluster.resume("gateway0")
    with pytest.raises(nbd.Error):
        old.pwrite(b"b" * BLOCK_SIZE, 0)
    assert new.pread(1, 0) == b"a"
    csi.call("ControllerUnpublishVolume", volume_id="data")
    assert cluster.get_status()["volumes"][0]["settings"]["granted_gateways"] == []
    assert csi.publish_volume("data", "gateway0") != old_context


@pytest.mark.cluster_options(gateways=3)
def test_migration_has_two_attachments(cluster, csi):
    csi.create_volume("vm", MIB, MIGRATABLE_BLOCK, parameters={"migratable": "true"})
    source = open_volume(cluster, csi, "vm", "gateway0", MIGRATABLE_BLOCK)
    open_volume(cluster, csi, "vm", "gateway2", MIGRATABLE_BLOCK)
    assert get_status_name(lambda: csi.publish_volume("vm", "gateway1", MIGRATABLE_BLOCK)) == (
        "FAILED_PRECONDITION")
    csi.call("ControllerUnpublishVolume", volume_id="vm", node_id="gateway2")  # It is canceled.
    destination = open_volume(cluster, csi, "vm", "gateway1", MIGRATABLE_BLOCK)
    source.pwrite(b"a" * BLOCK_SIZE, 0)
    assert destination.pread(1, 0) == b"a"
    destination.pwrite(b"b" * BLOCK_SIZE, 0)
    csi.call("ControllerUnpublishVolume", volume_id="vm", node_id="gateway0")
    with pytest.raises(nbd.Error):
        source.pwrite(b"c" * BLOCK_SIZE, 0)
    assert destination.pread(1, 0) == b"b"


def test_refused_clone_leaves_no_snapshot_and_no_outdated_content(cluster, csi):
    source = {"volume_content_source": {"volume": {"id": "base"}}}
    csi.create_volume("base", MIB, BLOCK)
    assert csi.get_failure("CreateVolume", name="copy", volume_capabilities=[BLOCK], **source,
                           capacity_range={"required_bytes": 1 << 40}) == "RESOURCE_EXHAUSTED"
    assert list_snapshots(cluster, "base") == []
    cluster.run("snapshot", "create", "base", "csi-clone-copy")  # As a killed driver leaves it.
    open_volume(cluster, csi, "base", "gateway0").pwrite(b"new", 0)
    csi.create_volume("copy", MIB, BLOCK, **source)
    assert open_volume(cluster, csi, "copy", "gateway0").pread(3, 0) == b"new"
    assert list_snapshots(cluster, "base") == []


def test_every_confirmed_snapshot_can_be_restored(cluster, csi):
    def restore_snapshot(source_name, name):
        snapshot = csi.call("CreateSnapshot", name=name, source_volume_id=source_name).snapshot
        csi.create_volume(name, MIB, volume_content_source={
            "snapshot": {"id": snapshot.snapshot_id}})

    csi.create_volume("claim0", MIB)
    open_volume(cluster, csi, "claim0", "gateway0").pwrite(b"kept", 0)
    for index in range(5):
        restore_snapshot(f"claim{index}", f"claim{index + 1}")
    for name in ("deep0", "deep1"):  # They have four ancestors, as release 0.4 left them.
        cluster.run("volume", "clone", "claim3", name, "--snapshot", "claim4")
    restore_snapshot("deep0", "restored")
    for name in ("claim5", "restored"):
        assert open_volume(cluster, csi, name, "gateway0").pread(4, 0) == b"kept"
    cluster.run("snapshot", "create", "deep1", "old")
    assert csi.get_failure("CreateSnapshot", name="new", source_volume_id="deep1") == (
        "FAILED_PRECONDITION")


class KubernetesNode:
    """The node service in a guest, and the calls of a kubelet."""

    def __init__(self, cluster, directory, resources):
        self._port = port = cluster.base_port + 7
        self.host = host = resources.enter_context(contextlib.closing(HostGuest(
            cluster, directory, GUEST_PROGRAMS, GUEST_PATHS,
            network_options=f",hostfwd=tcp:127.0.0.1:{port}-:1")))
        host.set_up()
        self._config_path = cluster.get_config_path("gateway0")
        self.start_driver()
        host.run(f"""
            echo '{FORWARDER}' >/tmp/forwarder.py
            nc -ll -p 1 -e python3 /tmp/forwarder.py >/dev/null 2>&1 &""")
        self.controller = start_controller_service(cluster, directory, resources)

    def start_driver(self):
        self.host.run(f"""
            {DRIVER_DIRECTORY}/walbd-csi --socket /tmp/csi.sock --walbd {self.host.executable} \\
                --gateway-config {self._config_path} >/dev/console 2>&1 &
            echo $! >/tmp/csi.pid
            until [ -e /tmp/csi.sock ]; do kill -0 $!; sleep 0.1; done""")
        self.service = CsiClient(f"127.0.0.1:{self._port}")

    def kill_driver(self):
        """Also kills the keepers, as the end of the driver's container does."""
        del self.service  # A later call must not get its connection.
        self.host.run("""
            kill -9 $(cat /tmp/csi.pid) $(ps | awk '/[v]olume map/ { print $1 }')
            rm /tmp/csi.sock""")

    def attach_volume(self, name, capability, is_read_only=False):
        fields = {"volume_id": name, "staging_target_path": f"/staged/{name}",
                  "volume_capability": capability}
        node = self.service
        assert node.get_failure("NodePublishVolume", target_path=f"/pods/{name}", **fields) == (
            "FAILED_PRECONDITION")
        context = self.controller.publish_volume(name, node.call("NodeGetInfo").node_id, capability)
        node.call_twice("NodeStageVolume", publish_context=context, **fields)
        node.call_twice("NodePublishVolume", target_path=f"/pods/{name}", readonly=is_read_only,
                        **fields)

    def detach_volume(self, name):
        self.service.call_twice("NodeUnpublishVolume", volume_id=name, path=f"/pods/{name}")
        self.service.call_twice("NodeUnstageVolume", volume_id=name, path=f"/staged/{name}")
        self.controller.call("ControllerUnpublishVolume", volume_id=name)


@pytest.fixture
def kubernetes_node(new_cluster, directory, resources):
    return KubernetesNode(new_cluster, directory, resources)


def test_path_of_a_fenced_raw_volume_reaches_no_other_volume(kubernetes_node):
    node, write = kubernetes_node, "dd if=/dev/zero bs=4K count=1 oflag=direct conv=notrunc"
    for name in ("first", "second"):
        node.controller.create_volume(name, MIB, BLOCK)
    node.attach_volume("first", BLOCK)
    node.controller.call("ControllerUnpublishVolume", volume_id="first", node_id="gateway0")
    node.host.run(f"! {write} of=/pods/first")
    node.attach_volume("second", BLOCK, is_read_only=True)
    node.host.run("head -c 1 /pods/second")
    for name in ("first", "second"):
        node.host.run(f"! {write} of=/pods/{name}")
    node.host.run("! head -c 1 /pods/first")
    node.detach_volume("first")
    assert "first" not in node.host.run("walbd volume list-mapped")


def test_restarted_driver_reconnects_a_device_with_a_waiting_read(kubernetes_node):
    node, host = kubernetes_node, kubernetes_node.host
    node.controller.create_volume("raw", MIB, BLOCK)
    node.attach_volume("raw", BLOCK)
    node.kill_driver()
    host.kill_gateway()
    host.start_gateway()
    host.run("""
        losetup -d /dev/loop0  # Release 0.4 published without a guard.
        dd if=/pods/raw of=/tmp/block bs=4K count=1 skip=200 >/dev/null 2>&1 &
        until grep -q 'State:.D' /proc/$!/status; do sleep 0.1; done""")
    node.start_driver()
    host.run("until [ -s /tmp/block ] && losetup -a | grep -q nbd0; do sleep 0.1; done")


def test_stalled_probe_does_not_prevent_unstaging(kubernetes_node):
    node = kubernetes_node
    node.controller.create_volume("raw", MIB, BLOCK)
    node.attach_volume("raw", BLOCK)
    node.host.kill_gateway()
    node.host.run("until ps | grep -q '[d]d if=/dev/nbd'; do sleep 0.1; done")
    node.detach_volume("raw")
    assert "raw" not in node.host.run("walbd volume list-mapped")


def test_raw_volume_has_no_read_only_target_beside_a_writable_one(kubernetes_node):
    def publish(pod, is_read_only):
        node.service.call_twice("NodePublishVolume", target_path=f"/pods/{pod}",
                                readonly=is_read_only, **fields)

    def get_failure(pod, is_read_only):
        return node.service.get_failure("NodePublishVolume", target_path=f"/pods/{pod}",
                                        readonly=is_read_only, **fields)

    def unpublish(*pods):
        for pod in pods:
            node.service.call("NodeUnpublishVolume", volume_id="raw", path=f"/pods/{pod}")

    node = kubernetes_node
    fields = {"volume_id": "raw", "staging_target_path": "/staged/raw", "volume_capability": BLOCK}
    node.controller.create_volume("raw", MIB, BLOCK)
    node.attach_volume("raw", BLOCK)
    for content in ("old", "new"):
        publish("writer", is_read_only=False)
        assert get_failure("reader0", is_read_only=True) == "FAILED_PRECONDITION"
        node.host.run(f"echo {content} | dd of=/pods/writer conv=notrunc")
        unpublish("raw", "writer")
        for pod in ("reader0", "reader1"):
            publish(pod, is_read_only=True)
            assert node.host.run(f"head -c 3 /pods/{pod}") == content
        assert get_failure("writer", is_read_only=False) == "FAILED_PRECONDITION"
        unpublish("reader0", "reader1")


def test_failed_staging_does_not_block_a_later_attachment(kubernetes_node):
    node = kubernetes_node
    read_only = {"mount": {}, "access_mode": {"type": AccessMode.MULTI_NODE_READER_ONLY}}
    node.controller.create_volume("blank", 8 * MIB)
    context = node.controller.publish_volume("blank", "gateway0", read_only)
    assert node.service.get_failure(
        "NodeStageVolume", volume_id="blank", staging_target_path="/staged/blank",
        volume_capability=read_only, publish_context=context) == "INTERNAL"
    node.kill_driver()
    node.start_driver()
    node.controller.call("ControllerUnpublishVolume", volume_id="blank")
    node.host.run("while ls /sys/block/nbd*/pid; do sleep 0.5; done >/dev/null 2>&1")
    node.attach_volume("blank", FILE_SYSTEM)


def test_device_keeps_its_index_while_it_is_formatted(new_cluster, kubernetes_node):
    node = kubernetes_node
    node.controller.create_volume("files", 8 * MIB)
    new_cluster.run("volume", "create", "other", "--size=8M")
    # Another volume is mapped just before mkfs opens the path.
    node.host.run("""
        program=$(which mkfs.ext4)
        mv $program /tmp/mkfs.ext4
        cat >$program <<'END'
#!/bin/sh
walbd volume unmap files --force
walbd volume map other --gateway gateway0 >/tmp/other
exec /tmp/mkfs.ext4 "$@"
END
        chmod +x $program""")
    context = node.controller.publish_volume("files", "gateway0")
    assert node.service.get_failure(
        "NodeStageVolume", volume_id="files", staging_target_path="/staged/files",
        volume_capability=FILE_SYSTEM, publish_context=context) == "INTERNAL"
    node.host.run("cmp -n 65536 $(grep /dev/nbd /tmp/other) /dev/zero")


def test_snapshot_of_a_mounted_file_system_is_staged_read_only(kubernetes_node):
    node = kubernetes_node
    read_only = {"mount": {}, "access_mode": {"type": AccessMode.MULTI_NODE_READER_ONLY}}
    node.controller.create_volume("source", 16 * MIB)
    node.attach_volume("source", FILE_SYSTEM)
    node.host.run("echo saved | dd of=/pods/source/file conv=fsync")
    node.controller.call("CreateSnapshot", name="saved", source_volume_id="source")
    node.controller.create_volume("restored", 16 * MIB, read_only,
                                  volume_content_source={"snapshot": {"id": "source/saved"}})
    node.attach_volume("restored", read_only)
    assert node.host.run("cat /pods/restored/file") == "saved\n"
    node.host.run("! touch /pods/restored/new")
    node.detach_volume("restored")
    assert "restored" not in node.host.run("walbd volume list-mapped")


def test_node_stages_expands_and_releases_a_fenced_volume(new_cluster, kubernetes_node):
    cluster, host = new_cluster, kubernetes_node.host
    controller, node = kubernetes_node.controller, kubernetes_node.service
    attach, detach = kubernetes_node.attach_volume, kubernetes_node.detach_volume

    def get_total_bytes(name):
        return node.call("NodeGetVolumeStats", volume_id=name, path=f"/pods/{name}").usage[0].total

    controller.create_volume("files", 32 * MIB)
    attach("files", FILE_SYSTEM)
    host.run("echo kept >/pods/files/a; sync")
    request = {"volume_id": "files", "capacity_range": {"required_bytes": 64 * MIB}}
    controller.call("ControllerExpandVolume", **request)
    node.call("NodeExpandVolume", volume_path="/pods/files", **request)
    assert get_total_bytes("files") > 48 * MIB
    host.assert_no_io_errors()

    controller.call("ControllerUnpublishVolume", volume_id="files", node_id="gateway0")
    host.run("! dd if=/dev/zero of=/pods/files/a bs=4K count=1 oflag=direct conv=notrunc")
    detach("files")
    attach("files", FILE_SYSTEM)
    assert host.run("cat /pods/files/a") == "kept\n"
    detach("files")

    controller.create_volume("raw", MIB, BLOCK)
    attach("raw", BLOCK)
    host.run("[ -b /pods/raw ]; echo cached >/pods/raw")
    assert get_total_bytes("raw") == MIB
    detach("raw")
    assert open_volume(cluster, controller, "raw", "gateway1").pread(6, 0) == b"cached"
    assert host.run("walbd volume list-mapped --json; ls /pods") == "[]\n"
