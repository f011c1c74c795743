"""A gateway restart around a pause makes the VM's saved state unloadable.

Steps:
 1. A vhost-user VM runs. Its gateway stops, and the guest submits a write, which waits.
 2. The VM is paused, as `virsh save` and `virsh managedsave` do first.
 3. The gateway starts. (--control starts it before the pause.)
 4. The VM is saved to a file. That succeeds, and QEMU exits.
 5. `volume handover start`; a new QEMU restores the file.

Expected: the VM resumes and the write completes.
Actual: the gateway served the queue of the paused VM, so the saved indexes disagree, and the
restore fails with "VQ 0 size 0x400 < last_avail_idx 0x1 - used_idx 0x2". The VM's state is lost.

Options: --qemu 7|10, --control.
"""
from vm import IS_CONTROL, Vm, VmCluster, note, run_main


def main():
    with VmCluster(qemu_version="10") as cluster:
        cluster.create("db0")
        source = Vm(cluster, ["db0"])
        source.disk.write_block(0, "A")
        cluster.stop("gateway0")
        request = source.disk.submit_write(1, "B")
        if not IS_CONTROL:
            source.execute("stop")
        cluster.start("gateway0")
        note("the write's status before the save:", source.disk.wait_for_status(request, 5))
        source.execute("stop")
        source.save_to(cluster.root + "/state")
        source.quit()
        cluster.run_command("volume", "handover", "start", "db0", "--to", "gateway0")
        restored = Vm(cluster, ["db0"], is_incoming=True)
        try:
            restored.restore_from(cluster.root + "/state")
        except (RuntimeError, OSError):
            if "last_avail_idx" not in restored.read_log():
                raise
            return "the restore failed: " + restored.read_log().splitlines()[0]
        restored.execute("cont")
        assert restored.disk.wait_for_status(request) == 0 and restored.disk.read_block(1) == "B"


run_main(main)
