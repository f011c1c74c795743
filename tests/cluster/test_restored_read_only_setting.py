"""etcd is restored from a backup that has an outdated `--read-only` setting."""

import shutil

import pytest


@pytest.mark.parametrize("front_end", ["vhost-user"])
@pytest.mark.parametrize("is_backup_read_only", [False, True])
def test_vm_writes_after_reconnecting_under_a_restored_record(cluster, hosts, directory,
                                                              is_backup_read_only):
    data_directory = cluster.directory / "etcd0" / "data"
    hosts.run_volume("set", "--read-only" if is_backup_read_only else "--writable")
    cluster.stop("etcd0")
    shutil.copytree(data_directory, directory / "backup")
    cluster.start("etcd0")
    hosts.run_volume("set", "--writable")
    vm = hosts.start_owner()

    cluster.kill("etcd0", "controller0")
    shutil.rmtree(data_directory)
    shutil.copytree(directory / "backup", data_directory)
    cluster.start("etcd0")
    hosts.restart_gateway()
    assert vm.read(0) == "a"
    cluster.start("controller0")
    cluster.wait_until(lambda: "read-only" not in hosts.run_volume("info"),
                       "the controller has rewritten the record")
    vm.write(0, "b")
