"""Migrations in which QEMU itself writes a volume: pflash, qcow2 metadata and disk copies."""

import pytest

from harness.attachments import VmHosts, on_nbd, on_vhost_user
from harness.cluster import BLOCK_SIZE, MIB
from harness.processes import run_command
from harness.scripted_vm import FIRMWARE
from harness.volume import connect

pytestmark = pytest.mark.cluster_options(gateways=2)

# Content in which `qemu-img convert` leaves the zeros unallocated, and the cluster size.
VARIABLE_STORES = {
    "contiguous": (b"\xff" * (528 << 10), "64k"),
    "fragmented": ((b"\xff" * (128 << 10) + bytes(128 << 10)) * 2 + b"\xff" * (16 << 10), "64k"),
    "missing_l2_table": (b"\xff" * MIB + bytes(2 * MIB), "4k"),
}


@pytest.fixture
def image(cluster, create_volume, directory):
    """The VM's second volume."""
    return VmHosts(cluster, create_volume("image", size=4 * MIB), directory, "nbd")


def get_layered_arguments(image, gateway, driver):
    """Returns the arguments of a block node "top" above `image`."""
    arguments, node_name = image.get_node_arguments(gateway)
    return [*arguments, "-blockdev", f"{driver},node-name=top,file={node_name}"]


def get_flash_arguments(image, directory, gateway, driver):
    (directory / "firmware").write_bytes(FIRMWARE)
    return [*get_layered_arguments(image, gateway, driver), "-machine", "pflash0=code,pflash1=top",
            "-blockdev", f"file,node-name=code,read-only=on,filename={directory}/firmware"]


@on_vhost_user
@pytest.mark.parametrize("driver", ["raw", "raw,read-only=on"])
def test_destination_resumes_with_a_pflash_volume(hosts, image, directory, qemu_version, driver):
    source = hosts.start_vm(arguments=get_flash_arguments(image, directory, "gateway0", driver))
    source.write(0, "a")
    destination = hosts.migrate_vm(
        source, arguments=[*get_flash_arguments(image, directory, "gateway1", driver), "-S"])
    destination.execute("cont")
    destination.write(0, "b")
    source.terminate_process()


@on_vhost_user
@pytest.mark.parametrize("name", VARIABLE_STORES)
def test_destination_resumes_with_a_qcow2_variable_store(hosts, image, directory, qemu_version,
                                                         name):
    content, cluster_size = VARIABLE_STORES[name]
    variables = directory / "variables"
    variables.write_bytes(content)
    run_command("qemu-img", "convert", "-f", "raw", "-O", "qcow2", "-o",
                f"cluster_size={cluster_size}", variables, image.get_uri())
    image.wait_until_free()
    source = hosts.start_vm(arguments=get_flash_arguments(image, directory, "gateway0", "qcow2"))
    source.write(0, "a")
    destination = hosts.migrate_vm(
        source, arguments=[*get_flash_arguments(image, directory, "gateway1", "qcow2"), "-S"])
    destination.execute("cont")
    source.terminate_process()
    destination.terminate_process()  # Writes the cached qcow2 metadata.
    image.wait_until_free()
    run_command("qemu-img", "compare", "-f", "raw", "-F", "qcow2", variables, image.get_uri())


@on_nbd
@pytest.mark.parametrize("qemu_version, has_bitmap, restarts_gateway", [
    (7, False, False), (7, True, False), (10, False, False), (10, True, False), (10, True, True)],
    indirect=["qemu_version"])
def test_qcow2_disk_migrates_and_its_source_exits(hosts, image, qemu_version, has_bitmap,
                                                  restarts_gateway):
    run_command("qemu-img", "create", "-f", "qcow2", image.get_uri(), "2M")
    source = hosts.start_vm(arguments=get_layered_arguments(image, "gateway0", "qcow2"))
    if has_bitmap:  # As `virsh checkpoint-create` does.
        source.execute("block-dirty-bitmap-add", node="top", name="backup", persistent=True)
    assert source.run_qemu_io("top", "write -q -P 1 0 4k") == ""
    if has_bitmap and qemu_version == 7:  # It stores the bitmap after it has saved the guest.
        image.run_volume("handover", "start", "--to", "gateway1", "--unverified")
    destination, uri = hosts.start_destination(
        arguments=[*get_layered_arguments(image, "gateway1", "qcow2"), "-S"])
    destination.set_capability("late-block-activate")
    source.migrate_to(destination, uri)
    if restarts_gateway:
        hosts.restart_gateway("gateway1")
    destination.execute("cont")
    destination.write(0, "a")
    assert destination.run_qemu_io("top", "write -q -P 2 64k 4k") == ""
    source.terminate_process()
    destination.terminate_process()
    image.wait_until_free()
    image.run_volume("handover", "end")
    run_command("qemu-io", "-f", "qcow2", image.get_uri(), "-c", "read -P 1 0 4k",
                "-c", "read -P 2 64k 4k")


@on_nbd
@pytest.mark.parametrize("feature", ["lazy_refcounts", "bitmap"])
def test_save_of_an_image_that_qemu_writes_at_its_close_fails_or_can_be_restored(
        cluster, hosts, image, directory, qemu_version, feature):
    options = ["-o", "lazy_refcounts=on"] if feature == "lazy_refcounts" else []
    run_command("qemu-img", "create", "-f", "qcow2", *options, image.get_uri(), "2M")
    if feature == "bitmap":
        run_command("qemu-img", "bitmap", "--add", "-f", "qcow2", image.get_uri(), "backup")
    arguments = get_layered_arguments(image, "gateway0", "qcow2")
    vm = hosts.start_vm(arguments=arguments)
    assert vm.run_qemu_io("top", "write -q -P 1 0 4k") == ""
    if qemu_version == 7:
        vm.start_migration(f"exec:cat >{directory}/refused")
        vm.wait_for_migration("failed")
        assert "lazy refcounts or a persistent bitmap" in cluster.read_log("gateway0")
    else:
        path = hosts.save_and_kill_vm(vm)
        vm = hosts.start_vm(arguments=[*arguments, "-incoming", f"exec:cat {path}"])
        vm.wait_for_migration("completed")
    cluster.wait_until(vm.is_running, "the guest runs")
    assert vm.run_qemu_io("top", "write -q -P 2 64k 4k") == ""


@on_vhost_user
@pytest.mark.parametrize("qemu_version, restarts_gateway", [(7, False), (10, False), (10, True)],
                         indirect=["qemu_version"])
def test_migration_copies_a_local_disk_into_a_new_volume(hosts, image, directory, qemu_version,
                                                         restarts_gateway):
    """libvirt copies a local disk through an NBD server in the destination's QEMU."""
    arguments, node_name = image.get_node_arguments("gateway1")
    source = hosts.start_owner()
    source.fill_memory()
    destination, uri = hosts.start_destination(arguments=arguments)
    source.start_migration(uri, bytes_per_second=100 << 10)
    path = str(directory / "mirror.sock")
    destination.execute("nbd-server-start", addr={"type": "unix", "data": {"path": path}})
    destination.execute("block-export-add", type="nbd", id="mirror", name="mirror", writable=True,
                        **{"node-name": node_name})
    with connect(f"nbd+unix:///mirror?socket={path}") as handle:
        handle.pwrite(b"m" * BLOCK_SIZE, 0)
        if restarts_gateway:
            hosts.restart_gateway("gateway1")
        handle.pwrite(b"n" * BLOCK_SIZE, BLOCK_SIZE)
    source.complete_migration(destination)
    destination.write(2, "c")
    assert destination.run_qemu_io(node_name, f"write -q -P {ord('o')} 8k 4k") == ""
    destination.kill()
    image.wait_until_free()
    assert [image.read_block(block) for block in range(3)] == ["m", "n", "o"]
