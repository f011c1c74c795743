"""QEMU 7.2 never uses a vhost-user disk again if the gateway dies at the start of a reconnect.

Steps: stop the gateway. In its place, accept QEMU's connection and close it after the first
message (not with --control). Start the gateway, and write.
Expected: the write completes.
Actual: it waits until the VM is restarted.
"""
import os
import re
import socket

from vm import IS_CONTROL, Vm, VmCluster, run_main


def main():
    with VmCluster(gateways=1) as cluster:
        cluster.create("db0")
        vm = Vm(cluster, ["db0"])
        vm.disk.write_block(0, "A")
        arguments = " ".join(cluster.get_disk_arguments("db0", "gateway0", "vhost-user"))
        socket_path = re.search(r"path=([^,]+)", arguments)[1]
        cluster.kill("gateway0")
        if not IS_CONTROL:
            os.unlink(socket_path)
            with socket.create_server(socket_path, family=socket.AF_UNIX) as listener:
                listener.settimeout(60)
                with listener.accept()[0] as connection:
                    connection.recv(12)
        assert cluster.start("gateway0")
        if vm.disk.wait_for_status(vm.disk.submit_write(1, "B"), 20) != 0:
            return "the write waited 20 s"


run_main(main)
