"""A migration completes although only the destination has the dbus-vmstate object.

`--control` gives both QEMUs the object. `--front-end nbd` selects NBD.
"""
from harness import note
from vm import IS_CONTROL, Vm, get_option, run_main
from vm_operations import create_cluster, create_volume, get_attachment_text, migrate_vm, try_write

FRONT_END = get_option("--front-end", "vhost-user")


def main():
    with create_cluster() as cluster:
        create_volume(cluster, "data")
        if not IS_CONTROL:
            cluster.cached_arguments[("data", "gateway0", FRONT_END, ("--vmstate",))] = []
        source = Vm(cluster, ["data"], "gateway0", FRONT_END)
        source.disk.write_block(0, "a")
        destination = Vm(cluster, ["data"], "gateway1", FRONT_END, is_incoming=True)
        try:
            status = migrate_vm(source, destination)
        except RuntimeError as error:
            status = str(error)
        note("migration:", status)
        survivor, other = (destination, source) if status == "completed" else (source, destination)
        other.kill()
        write_status = try_write(survivor.disk, 0, "b", 20)
        note(get_attachment_text(cluster, "data"))
        if write_status != 0:
            return (
                f"the migration has {status}, and the guest's write has status {write_status} after"
                " 20 s"
            )


run_main(main)
