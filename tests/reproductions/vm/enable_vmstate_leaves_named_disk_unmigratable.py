"""A running VM with a named vhost-user attachment gets the dbus-vmstate object, and cannot be
saved.

That is the order of docs/virtual-machines.md. `--control` attaches the volume without a name.
"""
from harness import note
from vm import IS_CONTROL, Vm, run_main
from vm_operations import add_vmstate_object, create_cluster, create_volume, wait_for_migration_end


def main():
    with create_cluster() as cluster:
        create_volume(cluster, "data")
        if not IS_CONTROL:
            cluster.run_command("attachment", "create", "data", "job-1", "--gateway", "gateway0")
            cluster.cached_arguments[("data", "gateway0", "vhost-user", ())] = (
                cluster.get_disk_arguments(
                    "data", "gateway0", "vhost-user", "--attachment", "job-1"
                )
            )
        vm = Vm(cluster, [])
        vm.plug_disk("data", "gateway0", "vhost-user").write_block(0, "a")
        add_vmstate_object(vm, "data", "gateway0")
        reply = vm.try_execute("migrate", uri=f"exec:cat >{cluster.root}/state")
        result = reply["error"]["desc"] if "error" in reply else wait_for_migration_end(vm)
        note("save:", result)
        if result != "completed":
            return f"the save after enable-vmstate failed: {result}"


run_main(main)
