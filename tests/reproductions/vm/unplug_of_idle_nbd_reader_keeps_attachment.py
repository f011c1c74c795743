"""A read-only NBD disk is unplugged without a request since an earlier gateway restart.

`--control` omits the restart.
"""
import time

from vm import IS_CONTROL, Vm, run_main
from vm_operations import (
    create_cluster,
    create_volume,
    get_attachment_text,
    restart_gateway,
    unplug_disk,
    wait_until_detached,
)


def main():
    with create_cluster() as cluster:
        create_volume(cluster, "image")
        vm = Vm(cluster, ["image"], front_end="nbd", disk_options=("--read-only",))
        vm.disk.read_block(0)
        if not IS_CONTROL:
            restart_gateway(cluster, "gateway0")
        time.sleep(3)
        unplug_disk(vm, vm.disk, "image", "nbd")
        assert vm.execute("query-named-block-nodes") == []
        if not wait_until_detached(cluster, "image", 30):
            cluster.run_command("volume", "delete", "image", "--yes", check=False)
            return f"30 s after the unplug: {get_attachment_text(cluster, 'image')}"


run_main(main)
