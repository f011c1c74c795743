"""`handover end` after a successful restore leaves the VM without its disk if the attach is slow.

Steps:
 1. A vhost-user VM is saved to a file, and exits.
 2. The three nodes are killed, as in a power cut, and two return. (--control starts all three.)
 3. `volume handover start`; the VM is restored and runs; `volume handover end`. Each step succeeds.
 4. The guest reads a block.

Expected: the handover started before the QEMU, so the read completes after at most 10 s.
Actual: the attach was still waiting for the third replica when the handover ended. The VM is
refused forever, with the wrong reason that no handover started before its QEMU.

Options: --qemu 7|10, --control.
"""
import time

from vm import IS_CONTROL, Vm, VmCluster, run_main


def main():
    with VmCluster() as cluster:
        cluster.create("db0")
        saved = Vm(cluster, ["db0"])
        saved.disk.write_block(0, "A")
        saved.save_to(cluster.root + "/state")
        saved.quit()
        time.sleep(1.5)
        cluster.kill(*cluster.nodes)
        cluster.start(*cluster.nodes[: 3 if IS_CONTROL else 2])
        cluster.run_command("volume", "handover", "start", "db0", "--to", "gateway0")
        restored = Vm(cluster, ["db0"], is_incoming=True)
        restored.restore_from(cluster.root + "/state")
        time.sleep(2)
        cluster.run_command("volume", "handover", "end", "db0")
        status = restored.disk.wait_for_status(restored.disk.submit_read(0), 40)
        cluster.print_attachment("db0")
        if status != 0:
            return f"the restored VM's read has status {status} after 40 s"


run_main(main)
