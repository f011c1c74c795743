"""Prints the downtime of migrations with and without the relay. It is a benchmark, not a test.

    python3 -m pytest tests/cluster/measure_downtime.py -s
"""

import statistics
import time
from typing import Callable, Sequence

import pytest

from harness.attachments import VmHosts, split_vmstate_object
from harness.cluster import MIB
from harness.scripted_vm import ScriptedVm, get_vm_arguments
from harness.volume import Volume

MIGRATION_COUNT = 15


def measure_migration(hosts: VmHosts, volume_name: str, has_relay: bool) -> tuple[float, float]:
    """Returns QEMU's downtime and the time of the destination's first write, in milliseconds."""
    def start_vm(gateway: str, *extra_arguments: str) -> ScriptedVm:
        arguments = get_vm_arguments(hosts.cluster, volume_name, hosts.front_end, gateway)
        if not has_relay:
            arguments = split_vmstate_object(arguments)[0]
        return hosts.start_qemu([*arguments, *extra_arguments])

    source = start_vm("gateway0")
    source.write(0, "a")
    if not has_relay:
        hosts.cluster.run("volume", "handover", "start", volume_name, "--to", "gateway1",
                          "--unverified")
    uri = hosts.create_migration_uri()
    destination = start_vm("gateway1", "-incoming", uri)
    source.migrate_to(destination, uri)
    downtime_ms = source.execute("query-migrate")["downtime"]
    if not has_relay:  # The destination's writes wait for that.
        source.kill()
    start_time = time.monotonic()
    request = destination.submit_write(0, "b")
    while request not in destination.list_completions():
        pass
    write_ms = (time.monotonic() - start_time) * 1000
    assert destination.read(0) == "b"
    source.kill()
    destination.kill()
    return downtime_ms, write_ms


def format_samples(samples: Sequence[float]) -> str:
    return f"median {statistics.median(samples):.1f} ms ({min(samples):.1f} to {max(samples):.1f})"


@pytest.mark.cluster_options(gateways=2)
def test_print_downtime(hosts: VmHosts, create_volume: Callable[..., Volume],
                        qemu_version: int) -> None:
    results: dict[bool, list[tuple[float, float]]] = {True: [], False: []}
    for index in range(2 * MIGRATION_COUNT):
        has_relay = index % 2 == 0
        volume = create_volume(name=f"disk{index}", size=MIB)
        results[has_relay].append(measure_migration(hosts, volume.name, has_relay))
    downtimes_ms, write_times_ms = zip(*results[True])
    print(f"\nQEMU {qemu_version}, {hosts.front_end}: downtime with the relay "
          f"{format_samples(downtimes_ms)}, without it "
          f"{format_samples([downtime_ms for downtime_ms, _ in results[False]])}; "
          f"first write with the relay {format_samples(write_times_ms)}")
