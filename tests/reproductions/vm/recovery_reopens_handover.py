"""`force-recover` undoes the completion of a takeover.

Steps: a VM writes. One node stops (not with --control), the VM exits, and another gateway takes the
volume over. The other two nodes are lost, the first returns, and the volume is recovered from it. A
VM on that gateway writes.
Expected: the write completes.
Actual: it waits for `handover end`.
"""
import json

from vm import IS_CONTROL, Vm, VmCluster, run_main, wait_for


def main():
    with VmCluster(nodes=5) as cluster:
        cluster.create("db0")
        survivor, *others = [replica["node"] for replica in cluster.replicas("db0")]
        vm = Vm(cluster, ["db0"])
        vm.disk.write_block(0, "A")
        assert cluster.healthy()
        if not IS_CONTROL:
            cluster.stop(survivor)
        vm.quit()
        assert wait_for(
            lambda: not json.loads(
                cluster.cli("volume", "info", "db0", "--json", check=True).stdout
            )["owner"],
            60,
        )
        cluster.run_command("volume", "takeover", "db0", "--to", "gateway1", "--yes")
        cluster.kill(*others)
        assert IS_CONTROL or cluster.start(survivor)
        cluster.run_command("volume", "force-recover", "db0", "--client-stopped", "--yes")
        vm = Vm(cluster, ["db0"], "gateway1")
        if vm.disk.wait_for_status(vm.disk.submit_write(1, "B"), 25) != 0:
            cluster.print_attachment("db0")
            return "the second VM's write waited 25 s"


run_main(main)
