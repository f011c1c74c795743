"""Fixtures of the black-box suite. Each test has its own directory, ports and processes."""

import contextlib
import os
import shutil
import signal
import tempfile
from pathlib import Path

import pytest

pytest.register_assert_rewrite("harness")

from harness.attachments import VmHosts  # noqa: E402
from harness.cluster import MIB, NODES, SHARDED_NODE_SETTINGS, Cluster  # noqa: E402
from harness.disks import PowerCutFileSystem  # noqa: E402
from harness.guest import install_qemu_10  # noqa: E402
from harness.network import Network  # noqa: E402
from harness.ports import reserve_ports  # noqa: E402
from harness.processes import run_command  # noqa: E402
from harness.volume import VOLUME_SIZE, Volume  # noqa: E402

PARENT_DIRECTORIES = {"tmpfs": "/dev/shm", "ext4": "/var/tmp"}
LOG_TAIL_LINES = 40


def pytest_configure(config):
    # A shell's background job ignores SIGINT, and the commands under test would inherit that.
    # An xdist worker inherits the change. It cannot make it, as it may run outside the main thread.
    if not hasattr(config, "workerinput"):
        signal.signal(signal.SIGINT, signal.default_int_handler)


def pytest_addoption(parser):
    parser.addoption("--walbd", type=Path, default=Path(__file__).parents[2] / "build" / "walbd",
                     help="the executable under test; nbd_history and power_cut_fs are beside it")
    parser.addoption("--log-directory", type=Path, help="where to copy the logs of failed tests")
    parser.addoption("--fault-count", type=int, default=25, help="faults per randomized test")
    parser.addoption("--migration-count", type=int, default=8,
                     help="migrations per randomized test")
    parser.addoption("--soak-seconds", type=int,
                     help="run the soak tests of test_overlapping_faults.py, "
                          "test_snapshot_faults.py and test_vm_random_operations.py for this long")
    parser.addoption("--shards", action="store_true",
                     help="give the small stores of the tests one shard for each 4 MiB of journal")
    parser.addoption("--postgresql", action="store_true",
                     help="also run the guest tests that need the package postgresql-15")


def pytest_runtest_setup(item):
    if item.get_closest_marker("root") and os.geteuid() != 0:
        pytest.skip("needs root for mounts, loop devices, namespaces or another user id")


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_makereport(item):
    report = (yield).get_result()
    cluster = getattr(item, "cluster", None)
    if not report.failed or cluster is None:
        return
    log_directory = item.config.getoption("--log-directory")
    for name in cluster.list_processes()[1:] + cluster.list_relays():
        log = cluster.read_log(name)
        report.sections.append((f"log of {name}", "\n".join(log.splitlines()[-LOG_TAIL_LINES:])))
        if log_directory:
            (log_directory / item.name).mkdir(parents=True, exist_ok=True)
            (log_directory / item.name / name).write_text(log)
    if report.when == "call":
        status = cluster.run("status", check=False)
        report.sections.append(("walbd status", status.stdout + status.stderr))


@pytest.fixture
def executable(request):
    return request.config.getoption("--walbd").resolve()


@pytest.fixture
def soak_seconds(request):
    return request.config.getoption("--soak-seconds") or pytest.skip("needs --soak-seconds")


@pytest.fixture
def file_system():
    """The file system of `directory`. A test overrides it with a parameter."""
    return "tmpfs"


@pytest.fixture
def directory(file_system):
    parent = PARENT_DIRECTORIES[file_system]
    actual = run_command("findmnt", "--noheadings", "--output=FSTYPE", "--target", parent).stdout
    if actual.split()[-1] != file_system:
        pytest.skip(f"{parent} is on {actual.split()[-1]}, not on {file_system}")
    path = Path(tempfile.mkdtemp(prefix="walbd-test-", dir=parent))
    yield path
    shutil.rmtree(path)


@pytest.fixture
def resources(directory):
    """Holds mounts, devices and namespaces until the cluster has stopped."""
    with contextlib.ExitStack() as stack:
        yield stack


@pytest.fixture
def new_cluster(request, executable, directory, file_system, resources):
    """A cluster that is neither configured nor started."""
    cluster = Cluster(executable, directory / "cluster", resources.enter_context(reserve_ports()))
    if request.config.getoption("--shards"):
        cluster.default_node_settings = SHARDED_NODE_SETTINGS
    # A concurrent build can delay a sync of the disk for longer than a request to etcd may take.
    if file_system != "tmpfs":
        cluster.etcd_parent_directory = Path(resources.enter_context(
            tempfile.TemporaryDirectory(prefix="walbd-test-", dir=PARENT_DIRECTORIES["tmpfs"])))
        cluster.etcd_parent_directory.chmod(0o711)  # The cluster may run as another user.
    request.node.cluster = cluster
    yield cluster
    cluster.shut_down()


@pytest.fixture
def cluster_options(request):
    """The arguments of Cluster.configure, from the marker of the same name."""
    marker = request.node.get_closest_marker("cluster_options")
    return marker.kwargs if marker else {}


@pytest.fixture
def cluster(new_cluster, cluster_options):
    new_cluster.configure(**cluster_options)
    new_cluster.start_all()
    new_cluster.wait_until_epoch_has_all_nodes()
    return new_cluster


@pytest.fixture
def create_volume(new_cluster, directory):
    with contextlib.ExitStack() as stack:
        def create(name="volume0", size=VOLUME_SIZE):
            history_directory = Path(tempfile.mkdtemp(dir=directory)) / "history"
            volume = Volume(new_cluster, history_directory, name, size)
            stack.callback(volume.history.stop_loads)
            return volume

        yield create


@pytest.fixture
def volume(cluster, create_volume):
    return create_volume()


@pytest.fixture(params=[7, 10], ids=["qemu7", "qemu10"])
def qemu_version(request, directory, monkeypatch):
    """Runs the test with Debian 12's QEMU and with Debian 13's, which it puts first in $PATH."""
    if request.param == 10:
        install_qemu_10(directory)
        monkeypatch.setenv("PATH", str(directory), prepend=os.pathsep)
    return request.param


@pytest.fixture(params=["vhost-user", "nbd"])
def front_end(request):
    return request.param


@pytest.fixture
def hosts(cluster, create_volume, directory, front_end):
    hosts = VmHosts(cluster, create_volume(size=MIB), directory, front_end)
    yield hosts
    hosts.close()


@pytest.fixture
def mount_power_cut_fs(executable, directory, resources):
    if not os.path.exists("/dev/fuse"):
        pytest.skip("needs /dev/fuse")

    def mount(name):
        file_system = PowerCutFileSystem(executable.with_name("power_cut_fs"), directory / name)
        return resources.enter_context(contextlib.closing(file_system))

    return mount


@pytest.fixture
def disks(new_cluster, cluster_options, mount_power_cut_fs):
    """Starts the cluster with each node's store on its own power_cut_fs, and returns those."""
    new_cluster.configure(volatile_cache=False, **cluster_options)
    disks = {node: mount_power_cut_fs(node) for node in NODES}
    for node, disk in disks.items():
        new_cluster.set_store_path(node, disk.mount_point / "store.img")
    new_cluster.start_all()
    return disks


@pytest.fixture
def network(new_cluster, resources):
    """Starts the cluster with each node and each of two gateways in its own network namespace."""
    new_cluster.configure(gateways=2)
    network = resources.enter_context(contextlib.closing(Network()))
    network.start_cluster(new_cluster)
    return network
