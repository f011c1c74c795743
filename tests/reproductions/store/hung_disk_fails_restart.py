"""After one block device of a node has hung, each start exits, so its healthy store stays down.

--control ends the hang before the restart.
"""
from faulty_file_system import *

TIMEOUT_SECONDS = 75  # A node waits 60 s for a store that is not admitted.


def get_store_states(cluster):
    nodes = cluster.status()["nodes"]
    return [store["state"] for node in nodes if node["name"] == "node0" for store in node["stores"]]


with Cluster("--stores-per-node", 2, start=False) as cluster:
    mount_faulty_file_systems(cluster, ["node0"])
    file_system = cluster.children[-1]
    image_path = cluster.path("node0", "disk", "store0.img")
    with open(image_path, "wb") as image:
        image.truncate(2 * GIB)
    cluster.edit("node0", '"disk/store0.img"', f'"{cluster.loop(image_path, "--direct-io=on")}"')
    cluster.up()
    cluster.cli("volume", "create", "volume", "--size", "64M", "--count", 4, check=True)
    clients = [Client(cluster, f"volume-{index}", pause=0.02).go() for index in range(4)]
    time.sleep(1)
    try:
        file_system.send_signal(signal.SIGSTOP)  # Every request of the loop device now hangs.
        assert wait_for(lambda: get_store_states(cluster) == ["unreachable", "up"], 30, 1)
        if IS_CONTROL:
            file_system.send_signal(signal.SIGCONT)
        old_pid = cluster.pid("node0")
        cluster.signal(signal.SIGTERM, "node0")
        note("seconds to exit after SIGTERM:", wait_for(lambda: not cluster.alive("node0"), 10))
        cluster.signal(signal.SIGKILL, "node0")  # As systemd does after its timeout.
        note("old process is gone:", wait_for(lambda: not os.path.exists(f"/proc/{old_pid}"), 5))
        node = cluster.serve("node", "node0")
        wait_for(
            lambda: node.poll() is not None or get_store_states(cluster)[1] == "up",
            TIMEOUT_SECONDS,
            1,
        )
        exit_code, states = node.poll(), get_store_states(cluster)
        note("node0's log:\n" + cluster.log("node0", 2))
    finally:
        file_system.send_signal(signal.SIGCONT)
        time.sleep(1)
has_bug = states[1] != "up"
print(f"{'BUG: ' * has_bug}node0's stores are {states}, and its exit code is {exit_code}")
os._exit(int(has_bug))
