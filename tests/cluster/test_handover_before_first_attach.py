"""V12 and V15: a handover starts before its vhost-user source has first started the device."""

import time

import pytest

from harness.known_issues import parametrize_trigger
from harness.scripted_vm import ScriptedVm

pytestmark = [pytest.mark.cluster_options(gateways=2),
              pytest.mark.parametrize("front_end", ["vhost-user"])]


@pytest.mark.parametrize("gateway", ["gateway0", "gateway1"])
@parametrize_trigger("is_booting", "a VM is no source until its guest has started a queue")
def test_booting_vm_keeps_its_disk_in_a_migration(hosts, monkeypatch, gateway, is_booting):
    with monkeypatch.context() as patch:
        patch.setattr(ScriptedVm, "start_driver", lambda _: None)
        source = hosts.start_vm()
    if not is_booting:
        source.start_driver()
        source.write(0, "a")
    hosts.run_volume("handover", "start", "--to", gateway)
    if is_booting:
        source.start_driver()
    hosts.assert_request_completes(source, source.submit_write(0, "b"))
    destination, uri = hosts.start_destination(gateway)
    source.migrate_to(destination, uri)
    source.kill()
    request = destination.submit_read(0)
    hosts.assert_request_completes(destination, request)
    assert destination.wait_for(request) == "b"


@pytest.mark.xfail(raises=AssertionError, strict=False,
                   reason="the destination of a volume that has had no writer is not recorded")
def test_migrated_guest_first_starts_a_new_volume_after_the_handover(hosts, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(ScriptedVm, "start_driver", lambda _: None)
        source = hosts.start_vm()
    hosts.run_volume("handover", "start", "--to", "gateway1")
    destination, uri = hosts.start_destination("gateway1")
    source.migrate_to(destination, uri)
    source.kill()
    hosts.run_volume("handover", "end")
    time.sleep(2)  # The destination's gateway learns of the end meanwhile.
    destination.start_driver()
    request = destination.submit_write(0, "b")
    hosts.cluster.wait_until(
        lambda: request in destination.list_completions()
        or any("only by a handover" in entry["reason"]
               for entry in hosts.volume.get_info()["waiting_vms"]),
        "the write completes or is refused")
    assert request in destination.list_completions()
