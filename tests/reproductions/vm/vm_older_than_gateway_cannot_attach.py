"""A VM that ran before walbd was installed on its host cannot hot-plug a writable, written volume.

That includes the second attempt of the block copy in docs/leaving-ceph.md.
`--control` starts the VM after the gateway's first start.
"""
import time

from harness import note, wait_for
from vm import IS_CONTROL, Vm, run_main
from vm_operations import (
    create_cluster,
    create_volume,
    get_attachment_text,
    run_monitor_command,
    try_read,
    wait_until_detached,
    write_with_plain_client,
)


def start_block_copy(cluster, vm):
    """Returns QEMU's error message, or the node name of the target once the copy is ready."""
    backend = cluster.get_disk_arguments("copy", "gateway0", "nbd")[1]
    if output := run_monitor_command(vm, f"drive_add -n 0 {backend}"):
        return " ".join(output.split())
    node_name = backend.split("node-name=")[1].split(",")[0]
    vm.execute("blockdev-mirror", device="old", target=node_name, sync="full", **{"job-id": "copy"})
    assert wait_for(lambda: vm.execute("query-block-jobs")[0]["ready"], 30, 0.05)
    return node_name


def main():
    with create_cluster(start=False) as cluster:
        image_path = cluster.root + "/old.raw"
        open(image_path, "wb").write(b"o" * (16 << 20))
        arguments = ["-blockdev", f"driver=file,node-name=old,filename={image_path}"]
        if IS_CONTROL:
            cluster.up()
        vm = Vm(cluster, [], arguments=arguments)
        time.sleep(0.1)
        cluster.up()

        create_volume(cluster, "copy")
        node_name = start_block_copy(cluster, vm)
        assert node_name.startswith("walbd-"), node_name
        vm.execute("block-job-cancel", device="copy")
        assert wait_for(lambda: not vm.execute("query-block-jobs"), 30, 0.05)
        assert run_monitor_command(vm, f"drive_del {node_name}") == ""
        assert wait_until_detached(cluster, "copy")
        second_result = start_block_copy(cluster, vm)
        note("second block copy:", second_result)

        create_volume(cluster, "data")
        write_with_plain_client(cluster, "data", 0, "a")
        character = try_read(vm.plug_disk("data", "gateway0", "vhost-user"), 0)
        note(f"vhost-user read: {character!r};", get_attachment_text(cluster, "data"))
        if second_result != node_name or character != "a":
            return (
                f"the second block copy {'ran' if second_result == node_name else 'was refused'}"
                f", and a read of a hot-plugged vhost-user disk returned {character!r} after 10 s"
            )


run_main(main)
