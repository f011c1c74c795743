"""After `volume resize` during a live migration, the guest gets I/O errors inside its disk.

Steps:
 1. A vhost-user VM has a volume of 64 MiB. `volume handover start`; the destination's QEMU starts.
 2. `volume resize db0 --size 128M` returns. The guest sees the new size, and writes a block at 100
    MiB.
 3. The migration completes. (--control first waits 2 s.)
 4. The guest reads that block, and writes the next one.

Expected: the read returns the acknowledged write, and the write succeeds.
Actual: both complete with VIRTIO_BLK_S_IOERR for up to 1 s after the resize.

The script makes up to three attempts, each with a new volume.
Options: --qemu 7|10, --control.
"""
import time

from harness import MIB
from vm import BLOCK, IS_CONTROL, Vm, VmCluster, note, run_main, wait_for


def main():
    with VmCluster() as cluster:
        for name in ("db0", "db1", "db2"):
            cluster.create(name, "64M")
            source = Vm(cluster, [name])
            source.disk.write_block(0, "A")
            cluster.run_command("volume", "handover", "start", name, "--to", "gateway1")
            destination = Vm(cluster, [name], "gateway1", is_incoming=True)
            time.sleep(0.1)
            cluster.run_command("volume", "resize", name, "--size", "128M")
            assert wait_for(lambda: source.disk.get_capacity() == 128 * MIB, 5, 0.002)
            block = 100 * MIB // BLOCK
            source.disk.write_block(block, "B")
            if IS_CONTROL:
                time.sleep(2)
            source.migrate_to(destination)
            disk = destination.disk
            read_status = disk.wait_for_status(disk.submit_read(block))
            write_status = disk.wait_for_status(disk.submit_write(block + 1, "C"))
            note(
                f"read status {read_status}, write status {write_status}, capacity"
                f" {disk.get_capacity() // MIB} MiB"
            )
            if (read_status, write_status) != (0, 0):
                note("gateway1:\n" + cluster.log("gateway1", 2))
                return (
                    f"requests at 100 MiB of 128 MiB have status {read_status} (read) and"
                    f" {write_status} (write)"
                )
            source.kill()
            destination.kill()


run_main(main)
