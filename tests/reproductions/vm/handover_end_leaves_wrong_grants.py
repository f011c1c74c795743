"""With confined gateways, `handover end` settles the grants wrongly if the source has no
attachment.

Steps:
 1. A vhost-user VM starts on gateway0. Its guest has not started the disk yet (it is paused or
    booting).
    --control starts the disk first.
 2. `volume handover start --to gateway1`. The destination's QEMU starts, and exits without a
    migration.
 3. `volume handover end`. The guest starts its disk and writes.

Expected: the volume stays with the source, and the grant that `start` added ends.
Actual: the source's grant ends instead, and its write waits until an operator grants the volume
again.

With --read-only, a read-only VM migrates, the source exits, and `handover end` runs.
Expected: only the destination's grant remains. Actual: the source's gateway keeps its grant.

Options: --qemu 7|10, --read-only, --control.
"""
import time

from vm import FIRST_PCI_SLOT, IS_CONTROL, Disk, Vm, VmCluster, run_main, sys


def main():
    sys.argv.append("--confined")
    with VmCluster() as cluster:
        cluster.create("db0")
        cluster.run_command("volume", "attach", "db0", "--to", "gateway0")
        earlier = Vm(cluster, ["db0"])
        earlier.disk.write_block(0, "A")
        earlier.quit()
        time.sleep(1)
        if "--read-only" in sys.argv:
            options = [] if IS_CONTROL else ["--read-only"]
            source = Vm(cluster, ["db0"], disk_options=options)
            assert source.disk.read_block(0) == "A"
            cluster.run_command("volume", "handover", "start", "db0", "--to", "gateway1")
            destination = Vm(cluster, ["db0"], "gateway1", is_incoming=True, disk_options=options)
            source.migrate_to(destination)
            source.quit()
            assert destination.disk.read_block(0) == "A"
            time.sleep(2)
            cluster.run_command("volume", "handover", "end", "db0")
            time.sleep(5)
            cluster.print_attachment("db0")
            return (
                "gateway0" in cluster.cli("volume", "info", "db0").text
                and "gateway0 keeps its grant"
            )

        arguments = cluster.get_disk_arguments("db0", "gateway0", "vhost-user")
        arguments[-1] += f",addr={FIRST_PCI_SLOT:#x}"
        disk = Disk(Vm(cluster, [], arguments=arguments), 0)
        if IS_CONTROL:
            disk.start_driver()
            assert disk.read_block(0) == "A"
        cluster.run_command("volume", "handover", "start", "db0", "--to", "gateway1")
        destination = Vm(cluster, ["db0"], "gateway1", is_incoming=True)
        time.sleep(1)
        destination.quit()
        time.sleep(1)
        cluster.run_command("volume", "handover", "end", "db0")
        disk.start_driver()
        status = disk.wait_for_status(disk.submit_write(0, "B"), 15)
        cluster.print_attachment("db0")
        if status != 0:
            return f"the source's write has status {status} after 15 s"


run_main(main)
