"""The REST API's resources, and its OpenAPI document."""

import json
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import jsonschema
import nbd
import pytest

from harness.api import DOCUMENT, ApiClient
from harness.cluster import BLOCK_SIZE, MIB
from harness.volume import connect

OPENAPI_SCHEMA = Path("/usr/share/openapi-specification/schemas/v3.0/schema.json")
NEW_VOLUME = {"size_bytes": MIB}


def list_names(api, collection, query):
    """Returns the names on each page."""
    pages = [api.call("GET", f"/{collection}?{query}")]
    while token := pages[-1]["next_page_token"]:
        pages.append(api.call("GET", f"/{collection}?{query}&page_token={token}"))
    return [[element["name"] for element in page[collection]] for page in pages]


def call_twice(api, *request):
    result = api.call(*request)
    assert api.call(*request) == result
    return result


def test_document_is_valid():
    jsonschema.validate(DOCUMENT, json.loads(OPENAPI_SCHEMA.read_text()))


def test_every_documented_operation_works_and_can_be_repeated(cluster):
    api = ApiClient(cluster)
    assert api.call("GET", "/openapi.json") == DOCUMENT
    volume = call_twice(api, "PUT", "/volumes/old", {
        "size_bytes": MIB, "labels": {"a": "1", "b": "2"}, "limits": {"iops": 500}})
    assert volume["limits"]["iops"] == 500 and volume["state"] == "active"
    volume = call_twice(api, "POST", "/volumes/old/rename", {"name": "vm", "id": volume["id"]})
    assert api.call("GET", "/volumes/vm") == volume
    assert call_twice(api, "PATCH", "/volumes/vm", {
        "size_bytes": 2 * MIB, "labels": {"a": None, "c": "3"}}) == volume | {
        "size_bytes": 2 * MIB, "labels": {"b": "2", "c": "3"}}
    limits = call_twice(api, "PUT", "/volumes/vm/limits", {"bandwidth_bytes": MIB})
    assert (limits["iops"], limits["bandwidth_bytes"]) == (0, MIB)
    assert api.call("GET", "/volumes/vm/limits") == limits

    attachment = call_twice(api, "PUT", "/volumes/vm/attachments/job", {"gateway": "gateway0"})
    assert api.call("GET", "/volumes/vm/attachments/job") == attachment
    assert api.call("GET", "/volumes/vm/attachments") == {"attachments": [attachment]}
    with connect(attachment["nbd_uris"][0]) as handle:
        handle.pwrite(b"a" * BLOCK_SIZE, 0)
    assert "job" in api.call("GET", "/volumes/vm/health")["owner"]
    assert api.get_failure("DELETE", "/volumes/vm") == (409, "conflict")
    snapshot_id = api.call("PUT", "/volumes/vm/snapshots/first")["id"]
    assert api.call("PUT", "/volumes/vm/snapshots/first")["id"] == snapshot_id
    assert api.call("GET", "/volumes/vm/snapshots/first")["ready"]
    assert len(api.call("GET", "/volumes/vm/snapshots")["snapshots"]) == 1
    with connect(attachment["nbd_uris"][0]) as handle:
        handle.pwrite(b"b" * BLOCK_SIZE, 0)
    call_twice(api, "DELETE", "/volumes/vm/attachments/job")
    call_twice(api, "POST", "/volumes/vm/rollback", {"snapshot": "first"})
    clone = call_twice(api, "PUT", "/volumes/clone", {
        "source": {"volume": "vm", "snapshot": "first"}})
    assert clone["parent"] == {"volume": "vm", "snapshot_id": snapshot_id}
    assert list_names(api, "volumes", "snapshot_name=first") == [["vm"]]
    assert api.get_failure("DELETE", "/volumes/vm/snapshots/first") == (409, "conflict")
    assert call_twice(api, "POST", "/volumes/clone/flatten") == clone | {"parent": None}
    for name in ("vm", "clone"):
        with connect(cluster.run("volume", "uri", name).stdout.strip()) as handle:
            assert handle.pread(1, 0) == b"a"
    api.call("DELETE", "/volumes/clone")
    call_twice(api, "DELETE", "/volumes/vm/snapshots/first")

    grant = call_twice(api, "PUT", "/volumes/vm/grants/gateway0")
    for front_end in ("nbd", "vhost-user"):
        assert grant[front_end.replace("-", "_")]["libvirt_xml"] == cluster.run(
            "volume", "attach-args", "vm", "--format=libvirt", "--front-end", front_end).stdout
    call_twice(api, "DELETE", "/volumes/vm/grants/gateway0")
    assert api.call("GET", "/volumes")["volumes"][0]["granted_gateways"] == []
    assert sum(api.call("GET", "/status")["volume_counts"].values()) == 1
    assert list_names(api, "nodes", "page_size=2") == [["node0", "node1"], ["node2"]]
    assert api.get_failure("DELETE", "/volumes/vm?id=1") == (409, "conflict")
    call_twice(api, "DELETE", f"/volumes/vm?id={volume['id']}")
    call_twice(api, "DELETE", "/volumes/vm")
    assert api.get_failure("GET", "/volumes/vm") == (404, "not_found")

    assert api.succeeded_operation_ids == {
        operation["operationId"] for path in DOCUMENT["paths"].values()
        for operation in path.values()}
    lines = cluster.run("cluster", "audit").stdout.splitlines()
    assert len(lines) > 15
    assert all("Z provisioner provisioner (API of controller0): " in line for line in lines)


def test_errors_have_the_codes_of_the_command_line(cluster):
    api = ApiClient(cluster)
    api.call("PUT", "/volumes/vm", NEW_VOLUME)
    for request, expected in [
            (("PUT", "/volumes/vm", {"size_bytes": 2 * MIB}), (409, "already_exists")),
            (("PUT", "/volumes/large", {"size_bytes": 1 << 40}), (507, "no_space")),
            (("PUT", "/volumes/vm/attachments/a", {"gateway": "absent"}), (404, "not_found")),
            (("DELETE", "/volumes/vm/grants/absent?force=true"), (404, "not_found")),
            (("PATCH", "/volumes/vm", {"size_bytes": 4096}), (400, "invalid_argument")),
            (("GET", "/volume/vm"), (404, "invalid_argument")),
            (("DELETE", "/nodes"), (405, "invalid_argument"))]:
        assert api.get_failure(*request) == expected, request
    cluster.kill("etcd0")
    assert api.get_failure("DELETE", "/volumes/absent") == (503, "unavailable")


def test_pages_have_each_remaining_volume_once(cluster):
    cluster.run("volume", "create", "a", "--count=7", "--size=1M", "--label=tenant=x")
    cluster.run("volume", "create", "b", "--count=13", "--size=1M")
    api = ApiClient(cluster)
    pages = list_names(api, "volumes", "page_size=5")
    assert [len(page) for page in pages] == [5] * 4 and len(set(sum(pages, []))) == 20
    assert sorted(sum(list_names(api, "volumes", "page_size=2&label=tenant%3Dx"), [])) == [
        f"a-{index}" for index in range(7)]
    token = api.call("GET", "/volumes?page_size=5")["next_page_token"]
    for name in pages[0]:
        api.call("DELETE", f"/volumes/{name}")
    assert [volume["name"] for volume in api.call(
        "GET", f"/volumes?page_size=5&page_token={token}")["volumes"]] == pages[1]


@pytest.mark.cluster_options(gateways=2)
def test_successor_and_deletion_fence_an_attachment(cluster):
    api = ApiClient(cluster)
    api.call("PUT", "/volumes/vm", NEW_VOLUME)
    path = "/volumes/vm/attachments/"
    source, destination = nbd.NBD(), nbd.NBD()
    source.connect_uri(api.call("PUT", path + "source", {"gateway": "gateway0"})["nbd_uris"][0])
    assert api.get_failure("PUT", path + "other", {"gateway": "gateway1"}) == (409, "conflict")
    destination.connect_uri(api.call("PUT", path + "destination", {
        "gateway": "gateway1", "predecessor": "source"})["nbd_uris"][0])
    source.pwrite(b"a" * BLOCK_SIZE, 0)
    assert destination.pread(BLOCK_SIZE, 0) == b"a" * BLOCK_SIZE
    destination.pwrite(b"b" * BLOCK_SIZE, 0)
    with pytest.raises(nbd.Error):
        source.pwrite(b"c" * BLOCK_SIZE, 0)
    cluster.pause("gateway1")
    api.call("DELETE", path + "destination")
    cluster.resume("gateway1")
    with pytest.raises(nbd.Error):
        destination.pwrite(b"d" * BLOCK_SIZE, 0)
    with connect(api.call("PUT", path + "next", {"gateway": "gateway0"})["nbd_uris"][0]) as handle:
        assert handle.pread(BLOCK_SIZE, 0) == b"b" * BLOCK_SIZE


@pytest.mark.cluster_options(controllers=2)
def test_other_controller_repeats_the_requests_of_a_killed_one(cluster):
    clients = [ApiClient(cluster) for _ in range(8)]
    names = [f"vm-{index}" for index in range(len(clients))]
    url = clients[0].url
    cluster.pause("node2")  # The requests then wait in their survey.
    for client, name in zip(clients, names):
        client.send("PUT", f"/volumes/{name}", NEW_VOLUME)
    cluster.wait_until(lambda: cluster.run("cluster", "audit").stdout.count("create volume") == 8,
                       "the requests have started", 0.01)
    cluster.resume("node2")
    cluster.kill("controller0")

    def repeat(name):
        return ApiClient(cluster, controller="controller1").call(
            "PUT", f"/volumes/{name}", NEW_VOLUME)["id"]

    with ThreadPoolExecutor(len(names)) as executor:
        ids = dict(zip(names, executor.map(repeat, names)))
    assert {volume["name"]: volume["id"] for volume in cluster.get_status()["volumes"]} == ids
    cluster.start("controller0")
    assert ApiClient(cluster).url == url
    assert ApiClient(cluster).call("GET", "/volumes/vm-0")["id"] == ids["vm-0"]


@pytest.mark.cluster_options(nodes=6, store_size="1G", controllers=2)
def test_nine_simultaneous_creations_succeed_where_ten_fit(cluster):
    clients = [ApiClient(cluster, controller=f"controller{index % 2}") for index in range(9)]
    barrier = threading.Barrier(len(clients))

    def create(index):
        barrier.wait()
        return clients[index].request("PUT", f"/volumes/vm{index}", {"size_bytes": 160 * MIB})[0]

    with ThreadPoolExecutor(len(clients)) as executor:
        assert list(executor.map(create, range(9))) == [200] * 9
    statuses = [clients[0].request("PUT", f"/volumes/{name}", {"size_bytes": 160 * MIB})[0]
                for name in ("tenth", "eleventh")]
    assert statuses[1] == 507
