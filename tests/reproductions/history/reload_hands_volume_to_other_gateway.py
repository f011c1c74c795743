"""A gateway's restart in place gives a plain client's volume to a client of another gateway.

The first client never closes its connection. The second one retries its refused connect.
--control leaves out the reloads.
"""
from harness import *

with Cluster("--gateways", 2, journal="16M", node='min_shard_journal_size = "4M"') as cluster:
    cluster.create("volume")
    owner = Client(cluster, "volume").go()
    admissions = []

    def connect_repeatedly():
        while not admissions:
            try:
                handle = cluster.connect("volume", "gateway1")
                handle.pwrite(b"2" * BLOCK, 0)
                admissions.append(handle)
            except nbd.Error:
                pass

    threading.Thread(target=connect_repeatedly, daemon=True).start()
    time.sleep(3)
    assert owner.progresses(60) and not admissions
    for attempt_count in range(1, 61):
        if not IS_CONTROL:
            cluster.signal(signal.SIGUSR2, "gateway0")
        if wait_for(lambda: admissions, 1, 0.05):
            break
        assert owner.progresses(20) or owner.errors or owner.progresses(60)
    time.sleep(4)
    note("gateway0:\n" + cluster.log("gateway0", 3))
    expect(not admissions, f"the other gateway's client is refused ({attempt_count} attempts)")
    expect(not owner.errors, f"the first client keeps its connection: {owner.errors}")
finish(
    f"the other gateway's client writes the volume after {attempt_count} attempts"
    if failures
    else "the first client keeps the volume"
)
