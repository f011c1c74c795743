"""P7 under a random sequence of an operator's commands. --soak-seconds makes it longer."""

import random
import time

import pytest

from harness.access import issue_confined_gateways
from harness.random_vm_operator import RandomVmOperator

DEFAULT_SECONDS = 25


@pytest.fixture(params=["trusted", "confined"])
def cluster(request, new_cluster):
    new_cluster.configure(gateways=2)
    if request.param == "confined":
        issue_confined_gateways(new_cluster)
    new_cluster.start_all()
    return new_cluster


# QEMU 7.2 loses a vhost-user disk if its gateway restarts at the wrong moment (docs/vhost-user.md).
@pytest.mark.parametrize("qemu_version", [10], indirect=True)
@pytest.mark.parametrize("front_end", ["nbd"], ids=["mixed"])  # The operator chooses for each VM.
def test_only_the_owner_reaches_the_volume(request, hosts, qemu_version):
    seed = random.randrange(1 << 32)
    print(f"seed {seed}")
    operator = RandomVmOperator(hosts, seed)
    deadline = time.monotonic() + (request.config.getoption("--soak-seconds") or DEFAULT_SECONDS)
    while time.monotonic() < deadline:
        operator.run_operation()


@pytest.mark.parametrize("qemu_version", [10], indirect=True)
def test_each_migration_completes_or_leaves_its_source_running(request, hosts, qemu_version):
    seed = random.randrange(1 << 32)
    print(f"seed {seed}")
    operator = RandomVmOperator(hosts, seed, hosts.front_end)
    for _ in range(request.config.getoption("--migration-count")):
        operator.run_migration()
    print(operator.migration_counts)
