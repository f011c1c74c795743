"""Labels, their filters, and `volume rename`."""

import json

from harness.cluster import BLOCK_SIZE, MIB
from harness.processes import assert_fails
from harness.volume import connect
from test_conflicting_layouts import back_up_etcd, restore_etcd


def list_labels(cluster, *arguments):
    volumes = json.loads(cluster.run("volume", "list", "--json", *arguments).stdout)
    return {volume["name"]: volume["labels"] for volume in volumes}


def get_uri(cluster, name):
    return cluster.run("volume", "uri", name).stdout.strip()


def test_list_filters_by_label(cluster):
    cluster.run("volume", "create", "a", "--size=1M", "--label=tenant=x", "--label", "k8s.io/pv=")
    cluster.run("volume", "create", "--label", "tenant=y", "b", "--size=1M")
    cluster.run("volume", "create", "c", "--size=1M", "--label=tier=gold")
    cluster.run("volume", "set", "c", "--remove-label=tier", "--label=zone=1")
    assert list_labels(cluster) == {
        "a": {"k8s.io/pv": "", "tenant": "x"}, "b": {"tenant": "y"}, "c": {"zone": "1"}}
    for condition, expected in [("tenant=x", "a"), ("tenant", "ab"), ("tenant!=x", "bc"),
                                ("tenant,tenant!=x", "b"), ("k8s.io/pv=", "a"), ("tier", "")]:
        assert "".join(list_labels(cluster, "--label", condition)) == expected
    for label in ("tenant", "=x", "a b=c", "a=b,c"):
        assert cluster.run("volume", "set", "a", "--label", label, check=False).returncode == 2
    assert_fails(cluster.run("volume", "set", "a", *(f"--label={index}=" for index in range(31)),
                             check=False), "33 labels")


def test_top_filters_before_it_limits_the_rows(cluster, create_volume):
    for name in ("busy", "limited"):
        create_volume(name, size=MIB).start_writes()
    cluster.run("volume", "set", "limited", "--iops=20", "--label=tenant=x")

    def list_rows(*arguments):
        frame = json.loads(cluster.run("top", "--count=1", "--rows=1", "--json", *arguments).stdout)
        return [volume["name"] for volume in frame["volumes"]]

    cluster.wait_until(lambda: list_rows() == ["busy"], "the unlimited volume is first")
    assert cluster.wait_until(lambda: list_rows("--label=tenant=x"), "top has a row") == ["limited"]


def test_rename_keeps_the_data_and_survives_a_restore_of_etcd(cluster, directory):
    cluster.run("volume", "create", "old", "--size=1M")
    with connect(get_uri(cluster, "old")) as handle:
        handle.pwrite(b"a" * BLOCK_SIZE, 0)
        assert_fails(cluster.run("volume", "rename", "old", "new", check=False), "is attached by")
    back_up_etcd(cluster, directory / "backup")
    cluster.run("volume", "set", "old", "--label=tenant=x")
    cluster.run("volume", "rename", "old", "new")
    assert "rename volume old to new" in cluster.run("cluster", "audit").stdout
    assert_fails(cluster.run("volume", "uri", "old", check=False), "does not exist")
    with connect(get_uri(cluster, "new")) as handle:
        handle.pwrite(b"b" * BLOCK_SIZE, BLOCK_SIZE)

    restore_etcd(cluster, directory / "backup")
    cluster.wait_until(lambda: list_labels(cluster) == {"new": {"tenant": "x"}},
                       "the controller has repeated the rename")
    with connect(get_uri(cluster, "new")) as handle:
        assert handle.pread(2 * BLOCK_SIZE, 0) == b"a" * BLOCK_SIZE + b"b" * BLOCK_SIZE
