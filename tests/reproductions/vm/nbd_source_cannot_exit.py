"""After an ordinary NBD live migration the source's QEMU never exits, and the migrated VM loses a
disk.

Steps, with the arguments of `volume attach-args --front-end nbd` and no fault:
 1. A VM has the volumes db0 and db1. `volume handover start` for both; the VM migrates.
 2. The migrated guest writes to db0. --control does that after step 3.
 3. The source gets the QMP command `quit`.
 4. After at most 30 s, `volume handover end` runs for both volumes. The guest reads db1.

Expected (docs/volumes.md#live-migration: "Wait until one of the two QEMUs has exited"): the source
exits.
Actual: it flushes db0 while it exits, is refused at each reconnect, and waits for its
reconnect-delay of 365 days. It keeps db1 meanwhile, so after step 4 the migrated guest's requests
on db1 wait until the source gets SIGKILL.

Options: --qemu 7|10, --control.
"""
import time

from vm import IS_CONTROL, Vm, VmCluster, note, run_main, wait_for

VOLUMES = ["db0", "db1"]


def main():
    with VmCluster() as cluster:
        for name in VOLUMES:
            cluster.create(name)
        source = Vm(cluster, VOLUMES, "gateway0", "nbd")
        for name, disk in zip(VOLUMES, source.disks):
            disk.write_block(0, "A")
            cluster.run_command("volume", "handover", "start", name, "--to", "gateway1")
        destination = Vm(cluster, VOLUMES, "gateway1", "nbd", is_incoming=True)
        source.migrate_to(destination)
        if not IS_CONTROL:
            destination.disks[0].write_block(1, "B")
        time.sleep(0.5)
        print('{"execute": "quit"}', file=source.monitor, flush=True)
        has_exited = wait_for(lambda: source.process.poll() is not None, 30)
        destination.disks[0].write_block(1, "C")
        for name in VOLUMES:
            cluster.run_command("volume", "handover", "end", name)
        time.sleep(2)
        status = destination.disks[1].wait_for_status(destination.disks[1].submit_read(0), 10)
        if not has_exited or status != 0:
            note("gateway0:\n" + cluster.log("gateway0", 2))
            return (
                f"the source's exit code is {source.process.poll()} over 30 s after `quit`, and the"
                f" migrated VM's read of db1 has status {status}"
            )


run_main(main)
