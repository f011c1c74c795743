"""VMs whose gateways run different releases, before the switch from release 0.2."""

import pytest

from harness.upgrade import RELEASE_0_2, Upgrade
from test_vm_switchover import migrate_without_switchover, start_handover


@pytest.fixture
def upgrade(new_cluster):
    if not RELEASE_0_2.executable.exists():
        pytest.skip("needs scripts/build-releases.sh")
    upgrade = Upgrade(new_cluster, RELEASE_0_2)
    with upgrade.use_old_release():
        new_cluster.configure(gateways=2)
        new_cluster.start_all()
    return upgrade


@pytest.fixture
def cluster(upgrade):
    return upgrade.cluster


@pytest.mark.parametrize("is_source_old", [False, True])
def test_destination_does_not_write_after_a_resumed_source(upgrade, hosts, is_source_old):
    old_name = "gateway0" if is_source_old else "controller0"
    upgrade.restart_new(*(name for name in upgrade.list_servers() if name != old_name))
    source, destination = migrate_without_switchover(hosts)
    source.execute("cont")
    source.write(0, "b")
    destination.execute("cont")
    destination.assert_blocked(destination.submit_write(0, "x"))


@pytest.mark.parametrize("front_end", ["vhost-user"])
@pytest.mark.parametrize("qemu_version", [10], indirect=True)
@pytest.mark.parametrize("is_downgraded", [False, True])
def test_disk_works_after_a_gateway_restart_in_pre_copy(cluster, upgrade, hosts, qemu_version,
                                                        is_downgraded):
    upgrade.restart_new("gateway0")
    source = hosts.start_owner()
    source.fill_memory()
    destination, uri = start_handover(hosts)
    source.start_migration(uri, bytes_per_second=1 << 20)
    source.wait_for_migration("active")
    source.write(0, "b")
    cluster.stop("gateway0")
    source.execute("migrate_cancel")
    source.wait_for_migration("cancelled")
    destination.kill()
    (upgrade.start_old if is_downgraded else cluster.start)("gateway0")
    request = source.submit_write(0, "c")
    source.wait_for(request)


@pytest.mark.parametrize("front_end", ["nbd"])
@pytest.mark.parametrize("is_upgraded", [False, True])
def test_migrated_vm_plugs_its_disk_again(upgrade, hosts, is_upgraded):
    source = hosts.start_owner("gateway1")
    vm, uri = start_handover(hosts, "gateway0")
    source.migrate_to(vm, uri)
    source.kill()
    vm.write(0, "b")
    hosts.run_volume("handover", "end")
    vm.unplug()
    hosts.wait_until_free()
    if is_upgraded:
        upgrade.restart_new("gateway0")
    path, export_name = hosts.get_nbd_export()
    errors = [vm.add_nbd_node(f"disk{index}", path, export_name + suffix)
              for index, suffix in enumerate(["", "+1"])]
    assert None in errors
