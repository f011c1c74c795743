"""A guest is paused while a gateway reload drains its vhost-user queue, and loses its disk.

Two nodes are paused for about 0.2 s, which only widens the drain. `--control` pauses and resumes
the guest after the reload.
"""
import json
import signal
import time

from harness import note, wait_for
from vm import IS_CONTROL, Vm, run_main
from vm_operations import count_log_lines, create_cluster, create_volume


def main():
    with create_cluster() as cluster:
        create_volume(cluster, "data")
        vm = Vm(cluster, ["data"])
        vm.disk.write_block(0, "a")
        cluster.signal(signal.SIGSTOP, "node0", "node1")
        first_request = vm.disk.submit_write(0, "b")
        cluster.signal(signal.SIGUSR2, "gateway0")
        assert wait_for(lambda: count_log_lines(cluster, "gateway0", "restarting"), 20, 0.002)
        drain_start_time = time.monotonic()
        time.sleep(0.03)
        second_request = vm.disk.submit_write(1, "c")  # It stays in the available ring.
        if not IS_CONTROL:
            print(json.dumps({"execute": "stop"}), file=vm.monitor, flush=True)
        time.sleep(0.03)
        cluster.signal(signal.SIGCONT, "node0", "node1")
        quorum_delay = time.monotonic() - drain_start_time
        if quorum_delay > 0.6:  # The drain may then time out without the deadlock.
            return note(f"the quorum returned only after {quorum_delay:.2f} s")
        assert wait_for(lambda: count_log_lines(cluster, "gateway0", "resuming"), 20, 0.002)
        note(
            f"the quorum returned after {quorum_delay:.2f} s, and the restart took "
            f"{time.monotonic() - drain_start_time:.2f} s"
        )
        if IS_CONTROL:
            vm.execute("stop")
        else:
            while "event" in json.loads(vm.read_line(vm.monitor)):
                pass
        is_connection_kept = count_log_lines(cluster, "gateway0", "resuming 1 connections") == 1
        vm.execute("cont")
        statuses = [
            vm.disk.wait_for_status(request, 15) for request in (first_request, second_request)
        ]
        if not is_connection_kept or statuses != [0, 0]:
            return (
                f"the reload {'kept' if is_connection_kept else 'closed'} the connection, and the "
                f"two writes have the statuses {statuses} 15 s after the guest has resumed"
            )


run_main(main)
