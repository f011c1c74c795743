"""A data volume moves from one VM to another and back, some time after a gateway reload.

`--control` omits the reload.
"""
from harness import note
from vm import IS_CONTROL, Vm, run_main
from vm_operations import (
    create_cluster,
    create_volume,
    get_attachment_text,
    reload_gateway,
    try_read,
    unplug_disk,
    wait_until_detached,
)


def main():
    with create_cluster() as cluster:
        create_volume(cluster, "data")
        vm = Vm(cluster, ["data"])
        vm.disk.write_block(0, "a")
        if not IS_CONTROL:
            reload_gateway(cluster, "gateway0")
        vm.disk.write_block(0, "b")
        unplug_disk(vm, vm.disk, "data", "vhost-user")
        assert wait_until_detached(cluster, "data")

        other_vm = Vm(cluster, ["data"], "gateway1")
        other_vm.disk.write_block(0, "c")
        other_vm.quit()
        assert wait_until_detached(cluster, "data")

        disk = vm.plug_disk("data", "gateway0", "vhost-user", adds_backend=False)
        character = try_read(disk, 0, 20)
        note(get_attachment_text(cluster, "data"))
        if character != "c":
            return (
                f"the hot plug succeeded, but the new disk's first read is {character!r} after 20 s"
            )


run_main(main)
