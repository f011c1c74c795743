"""A volume stays attached to a VM that has exited, because etcd denied one read after a restore.

Steps:
 1. etcd is backed up. A new gateway, host1, is then issued and started. --control takes the backup
    after that.
 2. A VM on host1 writes a block. The control machine fails (etcd and the controller), and the VM
    exits.
 3. etcd is restored from the backup. The controller starts 12 s later, and recreates host1's etcd
    user.
 4. A VM on gateway0 starts with the volume and writes.

Expected: the attachment ends when QEMU exits, at the latest when the control plane is back.
Actual: host1 takes etcd's "permission denied" for an ended grant, logs nothing, and drops the VM
from its list. The second VM waits, also after a restart of host1's gateway. Only `volume detach
--force` helps.
"""
import re
import shutil
import time

from harness import WALBD, note, run, wait_for
from vm import IS_CONTROL, Vm, VmCluster, run_main


def restore_etcd(cluster, snapshot_path):
    shutil.rmtree(cluster.path("etcd0", "data"))
    settings = dict(
        re.findall(r"^([a-z-]+): (\S+)$", open(cluster.path("etcd0", "etcd.yml")).read(), re.M)
    )
    options = [
        f"--{key}={settings[key]}"
        for key in (
            "name",
            "initial-cluster",
            "initial-cluster-token",
            "initial-advertise-peer-urls",
        )
    ]
    run(
        "etcdctl",
        "snapshot",
        "restore",
        snapshot_path,
        "--data-dir",
        cluster.path("etcd0", "data"),
        *options,
        check=True,
    )
    assert cluster.start("etcd0")


def start_gateway(cluster):
    process = cluster.serve("gateway", "host1")
    time.sleep(2)
    assert process.poll() is None, cluster.log("host1")
    return process


def main():
    with VmCluster(gateways=1, qemu_version="10") as cluster:
        cluster.create("db0")
        snapshot_path = cluster.root + "/snapshot.db"
        cluster.etcdctl("snapshot", "save", snapshot_path, check=True)
        cluster.cli(
            "cluster",
            "issue",
            "gateway",
            "host1=127.0.0.1",
            "--all-volumes",
            "--dir",
            cluster.dir,
            check=True,
        )
        configuration = (
            open(cluster.path("gateway0", "walbd.toml")).read().replace("gateway0", "host1")
        )
        open(cluster.path("host1", "walbd.toml"), "w").write(
            re.sub(r"(?m)^metrics_listen.*$", "", configuration)
        )
        gateway = start_gateway(cluster)
        if IS_CONTROL:
            cluster.etcdctl("snapshot", "save", snapshot_path, check=True)
        first = Vm(cluster, ["db0"], gateway="host1")
        first.disk.write_block(0, "A")
        cluster.kill("controller0", "etcd0")
        first.quit()
        restore_etcd(cluster, snapshot_path)
        time.sleep(12)
        assert cluster.start("controller0")
        list_command = [WALBD, "--config", cluster.path("host1", "walbd.toml"), "volume", "list"]
        assert wait_for(
            lambda: run(*list_command).returncode == 0, 40
        ), "host1 has no access to etcd"
        second = Vm(cluster, ["db0"])
        request = second.disk.submit_write(0, "B")
        status = second.disk.wait_for_status(request, 30)
        cluster.print_attachment("db0")
        if status == 0:
            return None
        note("log of host1:\n" + cluster.log("host1", 10))
        gateway.terminate()
        gateway.wait(30)
        start_gateway(cluster)
        note(
            "status of the write 15 s after a restart of host1:",
            second.disk.wait_for_status(request, 15),
        )
        return "the volume is still attached to the VM that exited"


run_main(main)
