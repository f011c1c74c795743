"""A restart of the destination's gateway lets a destination that has never run fence the source.

Steps:
 1. `volume handover start --to gateway1`; a vhost-user VM migrates to a QEMU that stays paused
    (-S). The guest has 200 writes of 1 MiB outstanding on a volume with `--bandwidth 20M`. The
    gateway fetches only 64 MiB at a time, so some writes migrate in the queue.
 2. The destination's gateway restarts. --control leaves this step out.
 3. The migration is abandoned as the manual says: the destination's QEMU, which was never resumed,
    is stopped, and then the source is resumed. `handover end` exits 0.

Expected: the source keeps the volume and completes its writes.
Actual: the restarted gateway served the paused destination's queue, which fenced the source for
good.

It uses QEMU 10.0. Options: --control.
"""
import time

from harness import MIB
from vm import BLOCK, IS_CONTROL, TYPE_WRITE, Vm, VmCluster, note, run_main

REQUEST_COUNT = 200


def count_completions(vm):
    return sum(vm.disk.get_status(head) == 0 for head in range(1, 1 + REQUEST_COUNT))


def main():
    with VmCluster(qemu_version="10") as cluster:
        cluster.create("db0", "256M", "--bandwidth", "20M")
        source = Vm(cluster, ["db0"])
        source.disk.write_block(0, "A")
        cluster.run_command("volume", "handover", "start", "db0", "--to", "gateway1")
        destination = Vm(cluster, ["db0"], "gateway1", is_incoming=True, arguments=["-S"])
        for index in range(REQUEST_COUNT):
            source.disk.submit_request(TYPE_WRITE, index * MIB // BLOCK, size=MIB)
        source.migrate_to(destination)
        note(
            f"{count_completions(destination)} of {REQUEST_COUNT} writes had completed at the"
            " switchover"
        )
        assert count_completions(destination) < REQUEST_COUNT
        if not IS_CONTROL:
            cluster.stop("gateway1")
            cluster.start("gateway1")
        time.sleep(4)
        note(
            f"the destination is {destination.execute('query-status')['status']}, "
            f"and has {count_completions(destination)} completions"
        )
        destination.kill()
        source.execute("cont")
        cluster.run_command("volume", "handover", "end", "db0")
        status = source.disk.wait_for_status(REQUEST_COUNT, 30)
        cluster.print_attachment("db0")
        if status != 0:
            return (
                f"the resumed source has {count_completions(source)} of {REQUEST_COUNT} completions"
                " after 30 s"
            )


run_main(main)
