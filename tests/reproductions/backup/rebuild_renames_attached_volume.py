"""The manual's remedy for `name_conflict` renames a running VM's volume, and the VM loses it.

Steps:
1. Create db, save etcd, delete db, and create db again, as a restore from a backup does.
2. A VM (an NBD client with the id in its export name) attaches the new db and writes.
3. Restore etcd. `catalog rebuild` reports `name_conflict`. Pass the id of the right volume first,
   as the manual and the message say, and then delete the outdated record, which has no replicas.
   With --control, the outdated record is deleted first, which the manual does not mention.
4. Restart the gateway, and let the VM reconnect. Then let the VM exit.

Expected: the volume is db again, the VM reconnects, and its exit ends the attachment.
Actual: the volume is named db.ID, and no command renames it. The VM cannot reconnect. After its
exit the attachment remains, so other clients and `volume export` are refused.
"""
from cluster_harness import *

VM_PROGRAM = """
import nbd
import sys
handles = []
for line in sys.stdin:
    try:
        handles.append(nbd.NBD())
        handles[-1].set_export_name(sys.argv[1])
        handles[-1].connect_unix(sys.argv[2])
        handles[-1].pwrite(b"x" * 4096, 0)
        print("ok", flush=True)
    except nbd.Error as error:
        print(error, flush=True)
"""


def connect_and_write(vm):
    print(file=vm.stdin, flush=True)
    return vm.stdout.readline().strip()


def test_name_conflict():
    violations = []
    with Cluster() as cluster:
        cluster.create_volume("db")
        snapshot_path = cluster.save_etcd_snapshot()
        cluster.run_cli("volume", "delete", "db", "--yes", check=True)
        cluster.create_volume("db")
        volume_id = cluster.get_volume("db")["id"]
        vm = cluster.spawn_process(
            sys.executable,
            "-c",
            VM_PROGRAM,
            f"db@{volume_id}",
            cluster.get_path("gateway0", "nbd.sock"),
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
        )
        assert connect_and_write(vm) == "ok" and cluster.get_volume("db")["attachment"]
        cluster.restore_etcd(snapshot_path)
        time.sleep(10)
        cluster.run_logged("catalog", "rebuild")
        commands = [("catalog", "rebuild", volume_id), ("volume", "delete", "db", "--yes")]
        for command in reversed(commands) if IS_CONTROL else commands:
            cluster.run_logged(*command)
        time.sleep(3)
        cluster.stop_processes("gateway0")
        cluster.start_processes("gateway0")
        result = connect_and_write(vm)
        if result != "ok":
            violations.append(f"the VM cannot reconnect after a gateway restart: {result}")
        vm.communicate()

        def list_attachments():
            return [
                volume["attachment"]
                for volume in cluster.get_status()["volumes"]
                if volume["attachment"]
            ]

        if not wait_until(lambda: not list_attachments(), 25):
            log_message("gateway log:\n" + cluster.read_log("gateway0", 2))
            violations.append(
                f"25 s after the VM's exit, its attachment remains: {list_attachments()}"
            )
    return violations


run_main(test_name_conflict)
