"""`force-recover` refuses the highest log for a damaged block that a lower log has only outdated.

Steps, on three nodes: the second node misses an overwrite of block 0. The first node's disk damages
that block (not with --control) and is moved to another file. The third node's disk is replaced.
Expected: the command keeps the first replica, as it is or after the second node has stopped.
Actual: it refuses both times, the second time because too few nodes remain for new replicas.
"""
from scenario import *


def force_recovery(cluster):
    result = cluster.cli("volume", "force-recover", "volume", "--yes", "--client-stopped")
    note("force-recover:", result.text)
    assert result.returncode == 0 or re.search("the other lacks|too few nodes", result.text)
    return result.returncode == 0


with Cluster(journal="4M") as cluster:
    cluster.create("volume")
    moved_node, lagging_node, replaced_node = get_member_nodes(cluster, "volume")
    handle = cluster.connect("volume")
    handle.pwrite(make_block("outdated"), 0)
    assert cluster.healthy()
    time.sleep(2)
    cluster.kill(lagging_node)
    handle.pwrite(make_block("overwrite"), 0)
    fill_volume(handle, 1024, 3072, "acknowledged")
    time.sleep(2)
    cluster.kill(replaced_node, "gateway0")
    cluster.stop(moved_node)
    assert IS_CONTROL or damage_copies(cluster, moved_node, "overwrite", byte_count=8)
    image_path = cluster.path(moved_node, "store0.img")
    run("cp", "--sparse=always", image_path, image_path + ".new", check=True)
    os.rename(image_path + ".new", image_path)
    os.unlink(cluster.path(replaced_node, "store0.img"))
    assert all(map(cluster.start, [replaced_node, moved_node, lagging_node]))
    assert wait_for(lambda: "force-recover" in cluster.cli("volume", "info", "volume").text, 60)
    is_recovered = force_recovery(cluster)
    if not is_recovered:
        cluster.stop(lagging_node)
        is_recovered = force_recovery(cluster)
    if expect(is_recovered, "force-recover succeeds without the erasure of another disk"):
        assert cluster.start("gateway0")
        label = read_label(cluster, "volume", 1024, 60)
        expect(label == "acknowledged", f"block 1024 is readable: {label}")
finish("forced recovery beside an outdated block")
