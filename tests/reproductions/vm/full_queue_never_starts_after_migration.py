"""One out-of-order completion and a full queue leave a migrated vhost-user disk dead.

Steps:
 1. `volume handover start`; the destination's QEMU starts.
 2. A write waits for two paused nodes, and one later request (a flush) completes before it.
 3. The source's gateway is killed, and the nodes continue.
 4. The guest keeps submitting writes until its queue of 1,024 is full. (--control stops at 900.)
 5. The migration completes.

Expected: the destination completes every request. docs/vhost-user.md#restarts says that this "fails
only if requests have completed out of order without a break for a whole ring, about 1,000
requests".
Actual: it fails after a single such completion. The disk serves nothing until the guest is reset.

Options: --qemu 7|10, --control.
"""
import signal
import time

from vm import IS_CONTROL, TYPE_FLUSH, Vm, VmCluster, note, run_main


def main():
    with VmCluster(qemu_version="10") as cluster:
        cluster.create("db0")
        source = Vm(cluster, ["db0"])
        source.disk.write_block(0, "A")
        cluster.run_command("volume", "handover", "start", "db0", "--to", "gateway1")
        destination = Vm(cluster, ["db0"], "gateway1", is_incoming=True)
        time.sleep(1)
        cluster.signal(signal.SIGSTOP, "node0", "node1")
        source.disk.submit_write(0, "B", head=0)
        assert source.disk.wait_for_status(source.disk.submit_request(TYPE_FLUSH, 0, head=1)) == 0
        cluster.kill("gateway0")
        cluster.signal(signal.SIGCONT, "node0", "node1")
        request_count = 900 if IS_CONTROL else 1024
        for head in range(1, request_count):
            source.disk.submit_write(head, "C", head=head)
        source.migrate_to(destination)
        if not all(
            destination.disk.wait_for_status(head, 20) == 0 for head in range(request_count)
        ):
            note("gateway1:\n" + cluster.log("gateway1", 1))
            return "the migrated requests did not complete in 20 s"


run_main(main)
