"""`status` says `ok` while etcd is at its quota, so that no repair can be recorded.

Steps: give etcd a quota of 4 MiB, and write to it until it raises its alarm.
Expected: `status --check` fails, or `status` names the quota.
Actual: it says `Health: ok`.
"""
from scenario import *

with Cluster(start=False) as cluster:
    with open(cluster.path("etcd0", "etcd.yml"), "a") as file:
        file.write(f"quota-backend-bytes: {4 * MIB}\n")
    cluster.up()
    cluster.create("volume")
    assert wait_for(
        lambda: "space exceeded" in cluster.etcdctl("put", "/filler", input="x" * (MIB // 2)).text,
        60,
        0,
    )
    time.sleep(5)
    expect(
        re.search("quota|space", cluster.show()) or cluster.cli("status", "--check").returncode,
        "status reports etcd's alarm",
    )
finish("etcd at its quota")
