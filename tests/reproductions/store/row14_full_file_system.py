"""`status` does not name the full file systems that block a write.

Steps: fill the file system under each store, and write until a write waits.
Expected: `status` says that the file systems are full.
Actual: it says `ok` or "replaying".
"""
from full_file_system import *

with Cluster(journal="8M", start=False) as cluster:
    mount_store_file_systems(cluster, 100)
    cluster.up()
    cluster.create("volume", "256M")
    handle = cluster.connect("volume")
    for node in cluster.nodes:
        fill_file_system(cluster.path(node, "disk"))
    assert within(15, lambda: write_range(handle, 64)) is None, "no write waits"
    expect(re.search("full|no space", cluster.show(), re.IGNORECASE), "status names the cause")
finish("full file systems")
