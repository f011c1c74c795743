"""Requests and commands that run after others have repeated them or reused their names.

PausePointTest in the simulator stops every operation at every step. These tests cover real
sockets, the parameter `id`, and the imports, which the simulator does not run.
"""

import importlib
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.api import DOCUMENT, ApiClient
from harness.cluster import BLOCK_SIZE, MIB
from harness.csi import DRIVER_DIRECTORY
from harness.processes import TIMEOUT_SECONDS, assert_fails
from harness.snapshots import get_uri, list_snapshots
from harness.volume import connect

NEW_VOLUME = {"size_bytes": MIB}
BODIES = {"updateVolume": {"labels": {"a": "b"}}, "rollBackVolume": {"snapshot": "name"},
          "setLimits": {"iops": 100}, "createAttachment": {"gateway": "gateway0"}}


def write_block(cluster, content):
    with connect(get_uri(cluster, "db")) as handle:
        handle.pwrite(content * BLOCK_SIZE, 0)


def read_byte(cluster):
    with connect(get_uri(cluster, "db")) as handle:
        return handle.pread(1, 0)


def set_api_listen_host(cluster, listen_host):
    address = ApiClient(cluster).url.removeprefix("https://")
    cluster.stop("controller0")
    with cluster.edit_config("controller0") as config:
        config.setdefault("controller", {}).update(
            api_listen=address.replace("127.0.0.1", listen_host), api_advertise=address)
    cluster.start("controller0")


@pytest.mark.cluster_options(controllers=2)
@pytest.mark.parametrize("listen_host", ["127.0.0.1", "0.0.0.0"])
def test_rollback_whose_client_has_left_discards_no_later_write(cluster, listen_host):
    set_api_listen_host(cluster, listen_host)
    first_api, second_api = ApiClient(cluster), ApiClient(cluster, controller="controller1")
    first_api.call("PUT", "/volumes/db", NEW_VOLUME)
    first_api.call("PUT", "/volumes/db/grants/gateway0")
    first_api.call("PUT", "/volumes/db/snapshots/empty")
    request = ("POST", "/volumes/db/rollback", {"snapshot": "empty"})
    cluster.pause("controller0")
    first_api.send(*request)
    first_api.close()
    second_api.call(*request)
    write_block(cluster, b"c")
    cluster.resume("controller0")

    def has_ended():
        audit_log = cluster.run("cluster", "audit").stdout
        lines = [line for line in audit_log.splitlines() if "roll volume" in line]
        return len(lines) == 2 and not any("started" in line for line in lines)

    cluster.wait_until(has_ended, "the late request ends")
    assert read_byte(cluster) == b"c"


def test_probes_of_contended_requests_break_no_connection(cluster):
    """Each attempt to commit sends an empty TLS record, and OpenSSL accepts 32 in a row."""
    set_api_listen_host(cluster, "0.0.0.0")
    clients = [ApiClient(cluster) for _ in range(48)]
    for client in clients:  # It also connects, so that no handshake competes with the load.
        client.call("PUT", "/volumes/db", {**NEW_VOLUME, "read_only": True})

    def attach_and_detach(index):
        path = f"/volumes/db/attachments/job-{index}"
        requests = [("PUT", path, {"gateway": "gateway0", "read_only": True}), ("DELETE", path)]
        return [clients[index].request(*request)[0] for request in 3 * requests]

    with ThreadPoolExecutor(len(clients)) as pool:
        statuses = set().union(*pool.map(attach_and_detach, range(len(clients))))
    assert {200, 204} <= statuses  # A broken connection raises instead.


def test_request_with_an_id_affects_no_other_volume(cluster):
    api = ApiClient(cluster)
    volume_id = api.call("PUT", "/volumes/db", NEW_VOLUME)["id"]
    api.call("POST", "/volumes/db/rename", {"name": "other"})
    assert api.get_failure("DELETE", f"/volumes/db?id={volume_id}") == (409, "conflict")
    api.call("PUT", "/volumes/db", NEW_VOLUME)
    api.call("PUT", "/volumes/db/snapshots/name")
    volume = api.call("GET", "/volumes/db")
    requests = [
        (method.upper(),
         template.removeprefix("/v1").format(volume="db", snapshot="name", attachment="name",
                                             gateway="gateway0") + f"?id={volume_id}",
         BODIES.get(operation["operationId"]))
        for template, operations in DOCUMENT["paths"].items() if "{volume}" in template
        for method, operation in operations.items()
        if operation["operationId"] not in ("createVolume", "renameVolume")]
    for request in requests:
        assert api.get_failure(*request) == (409, "conflict"), request
    api.call("DELETE", "/volumes/other")
    for request in requests:
        assert api.request(*request)[0] == (204 if request[0] == "DELETE" else 404), request
    assert api.call("GET", "/volumes/db") == volume


def test_attachment_beyond_the_limit_of_grants_holds_nothing(cluster):
    api = ApiClient(cluster)
    names = [f"host{index}" for index in range(32)]
    cluster.run("cluster", "issue", "gateway", *names, "--dir", cluster.directory)
    api.call("PUT", "/volumes/db", NEW_VOLUME)
    for name in names:
        api.call("PUT", f"/volumes/db/grants/{name}")
    assert api.get_failure("PUT", "/volumes/db/attachments/job",
                           {"gateway": "gateway0"}) == (507, "no_space")
    assert api.call("GET", "/volumes/db/attachments") == {"attachments": []}


def test_rollback_without_a_terminal_needs_its_confirmation(cluster):
    cluster.run("volume", "create", "db", "--size", MIB)
    cluster.run("snapshot", "create", "db", "empty")
    write_block(cluster, b"c")
    assert_fails(cluster.run("volume", "rollback", "db", "--snapshot", "empty", check=False),
                 "pass --yes")
    assert read_byte(cluster) == b"c"


def test_replaced_import_puts_no_snapshot_on_the_new_volume(cluster, directory, resources):
    cluster.run("volume", "create", "db", "--size", MIB)
    for name in ("sunday", "friday"):
        cluster.run("snapshot", "create", "db", name)
        cluster.run("volume", "export", "db", directory / name, "--snapshot", name, "--incremental")
    first_import = resources.enter_context(subprocess.Popen(
        ["env", f"WALBD_CONFIG={cluster.get_config_path()}", cluster.executable, "volume", "import",
         "copy", "-", "--incremental"], stdin=subprocess.PIPE))
    resources.callback(first_import.kill)
    # The import has no block to write, and waits for the end of its pipe.
    first_import.stdin.write((directory / "sunday").read_bytes())
    first_import.stdin.flush()
    api = ApiClient(cluster)
    cluster.wait_until(lambda: api.request("GET", "/volumes/copy/health")[1].get("owner"),
                       "the first import attaches")
    first_import.send_signal(signal.SIGSTOP)
    cluster.run("volume", "delete", "copy", "--force", "--yes")
    cluster.run("volume", "import", "copy", directory / "friday", "--incremental")
    first_import.stdin.close()
    first_import.send_signal(signal.SIGCONT)
    assert first_import.wait(TIMEOUT_SECONDS) != 0
    assert [snapshot["name"] for snapshot in list_snapshots(cluster, "copy")] == ["friday"]


def test_difference_keeps_the_identity_of_a_base_that_was_backed_up(cluster, directory):
    def export(volume_name, file_name, snapshot_name, *options):
        cluster.run("volume", "export", volume_name, directory / file_name, "--snapshot",
                    snapshot_name, *options)

    cluster.run("volume", "create", "db", "--size", MIB)
    for name in ("sunday", "monday"):
        write_block(cluster, name[0].encode())
        cluster.run("snapshot", "create", "db", name)
    export("db", "raw", "sunday")
    export("db", "difference", "monday", "--since", "sunday")
    cluster.run("volume", "import", "copy", directory / "raw")
    cluster.run("snapshot", "create", "copy", "sunday")
    export("copy", "first", "sunday", "--incremental")
    cluster.run("volume", "import", "copy", directory / "difference", "--incremental")
    export("copy", "second", "monday", "--since", "sunday")
    cluster.run("volume", "delete", "db", "--yes")
    for file_name in ("first", "second"):
        cluster.run("volume", "import", "db", directory / file_name, "--incremental")
    assert read_byte(cluster) == b"m"


@pytest.mark.parametrize("status, code", [(503, "unavailable"), (504, "timeout")])
def test_csi_driver_leaves_a_controller_that_is_cut_off(cluster, monkeypatch, status, code):
    monkeypatch.syspath_prepend(DRIVER_DIRECTORY)
    api_client = importlib.import_module("walbd_csi.api_client")
    responses = {"first": (status, {"error": {"code": code, "message": "etcd"}}),
                 "second": (200, "result")}
    monkeypatch.setattr(api_client, "_send_request",
                        lambda _context, address, *_request: responses[address])
    client = api_client.ApiClient(["https://first", "https://second"],
                                  cluster.directory / "provisioner")
    assert client.call("GET", "/status") == "result"
