"""After a destination's host has died, the next migration gives the volume to the dead destination.

Steps:
 1. A vhost-user VM on gateway0 has a disk that it now only reads. `volume handover start --to
    gateway1`.
 2. During pre-copy, gateway1's host dies (its gateway and QEMU are killed; --control kills only the
    QEMU). The migration fails, and the source keeps running and reading.
 3. `volume handover end` and `volume handover start --to gateway2` both exit 0.
 4. The VM migrates to gateway2. The migration completes, the source exits, and `handover end` exits
    0.
 5. The guest reads a block.

Expected: the VM on gateway2 is the destination of the open handover, and has the volume.
Actual: the attachment goes to the dead process on gateway1, and the running VM's requests wait.
`volume takeover --to gateway2`, which the refusal advises, does not always help. It needs `handover
end` to run before the destination's next retry, so the script makes up to six attempts.

Options: --qemu 7|10, --control.
"""
import time

from vm import IS_CONTROL, Vm, VmCluster, run_main


def run_attempt(cluster, name):
    cluster.create(name)
    source = Vm(cluster, [name])
    source.call_qtest("memset", 32 << 20, 64 << 20, 0x55)
    source.disk.write_block(0, "A")
    cluster.run_command("volume", "handover", "start", name, "--to", "gateway1")
    first_destination = Vm(cluster, [name], "gateway1", is_incoming=True)
    source.start_migration(first_destination, bytes_per_second=2 << 20)
    time.sleep(1.5)
    if not IS_CONTROL:
        cluster.kill("gateway1")
    first_destination.kill()
    source.wait_for_migration("failed")
    assert source.disk.read_block(0) == "A"
    cluster.run_command("volume", "handover", "end", name)

    cluster.run_command("volume", "handover", "start", name, "--to", "gateway2")
    destination = Vm(cluster, [name], "gateway2", is_incoming=True)
    time.sleep(6)  # The duration of pre-copy.
    assert source.disk.read_block(0) == "A"
    source.migrate_to(destination)
    source.quit()
    cluster.run_command("volume", "handover", "end", name, check=False)
    request = destination.disk.submit_read(0)
    if destination.disk.wait_for_status(request, 15) == 0:
        return destination.kill()
    cluster.print_attachment(name)
    cluster.run_command("volume", "takeover", name, "--to", "gateway2", "--yes")
    status = destination.disk.wait_for_status(request, 15)
    cluster.print_attachment(name)
    return (
        f"the migrated VM's read did not complete in 15 s; after a takeover its status is {status}"
    )


def main():
    with VmCluster(gateways=3) as cluster:
        for attempt in range(6):
            if violation := run_attempt(cluster, f"db{attempt}"):
                return f"attempt {attempt + 1}: {violation}"
            if not IS_CONTROL:
                cluster.start("gateway1")


run_main(main)
