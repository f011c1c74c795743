"""Under `handover start --unverified`, the second attempt of a restore succeeds with a dead disk.

`--control` omits the first attempt, whose QEMU exits before it has loaded anything.
"""
from harness import note, wait_for
from vm import IS_CONTROL, Vm, run_main
from vm_operations import (
    create_cluster,
    create_volume,
    get_attachment_text,
    is_attached_to_vm,
    restore_vm,
    wait_until_detached,
)

HANDOVER_COMMAND = ("volume", "handover", "start", "data", "--to", "gateway1", "--unverified")


def main():
    with create_cluster() as cluster:
        create_volume(cluster, "data")
        for gateway in ("gateway0", "gateway1"):
            cluster.cached_arguments[("data", gateway, "vhost-user", ("--vmstate",))] = []
        vm = Vm(cluster, ["data"])
        vm.disk.write_block(0, "a")
        vm.save_to(cluster.root + "/state")
        vm.quit()
        assert wait_until_detached(cluster, "data")

        cluster.run_command(*HANDOVER_COMMAND)
        if not IS_CONTROL:
            vm = Vm(cluster, ["data"], "gateway1", is_incoming=True)
            wait_for(lambda: is_attached_to_vm(cluster, "data"), 5, 0.1)
            vm.quit()
            assert wait_until_detached(cluster, "data")
        try:
            vm = Vm(cluster, ["data"], "gateway1", is_incoming=True)
            error = restore_vm(vm, cluster.root + "/state")
        except RuntimeError as start_error:
            error = str(start_error)
        if error:
            note("the restore was refused:", error)
            assert not IS_CONTROL
            return None
        request = vm.disk.submit_write(0, "b")
        if vm.disk.wait_for_status(request, 10) == 0:
            return None
        note(get_attachment_text(cluster, "data"))
        cluster.run_command(*HANDOVER_COMMAND, check=False)
        return (
            "the restore succeeded, but its write waits; after the advised command its status is "
            f"{vm.disk.wait_for_status(request, 10)}"
        )


run_main(main)
