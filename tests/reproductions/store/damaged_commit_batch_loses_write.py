"""One damaged byte in a batch of commit marks loses the acknowledged write of the next batch.

Steps: kill node2. Delay node0's disk, so that a write of "new" is submitted while the commit mark
of "old" is being written. After the acknowledgement, kill node0, node1 and the gateway. Change one
byte of the commit mark's batch on node0. Start all but node1, read, start node1, and read again.

Expected: no read returns "old".
Actual: both reads return "old", and the volume is healthy.
--control damages the header of the write's own batch, which has a parity block.
"""
from faulty_file_system import mount_faulty_file_systems, set_fault
from scenario import *

JOURNAL_SIZE = 4 * MIB
DURABLE_POSITION_OFFSET, PAYLOAD_SIZE_OFFSET = 52, 68


def damage_journal(path):
    with open(path, "r+b") as store:
        journal = os.pread(store.fileno(), JOURNAL_SIZE, MIB)
        write_position = journal.index(make_block("new")) - BLOCK
        commit_position = write_position - BLOCK
        [payload_size] = struct.unpack_from("<I", journal, commit_position + PAYLOAD_SIZE_OFFSET)
        field_offset = write_position + DURABLE_POSITION_OFFSET
        [durable_position] = struct.unpack_from("<Q", journal, field_offset)
        if payload_size != 0 or durable_position > commit_position:
            return note("no damage: no batch of commit marks was in flight with the write")
        offset = (write_position if IS_CONTROL else commit_position) + 80
        os.pwrite(store.fileno(), bytes([journal[offset] ^ 1]), MIB + offset)


with Cluster(journal="4M", start=False) as cluster:
    mount_faulty_file_systems(cluster, ["node0"])
    cluster.up()
    cluster.create("volume")
    handle = cluster.connect("volume")
    handle.pwrite(make_block("old"), 0)
    time.sleep(1)
    cluster.kill("node2")
    process_ids = [cluster.pid(name) for name in ("node0", "node1", "gateway0")]
    handle.pwrite(make_block("old"), 0)
    set_fault(cluster, "node0", "hang-writes", True)
    time.sleep(0.2)
    threading.Timer(0.2, set_fault, (cluster, "node0", "hang-writes", False)).start()
    handle.pwrite(make_block("new"), 0)
    for process_id in process_ids:
        os.kill(process_id, signal.SIGKILL)
    time.sleep(1)
    damage_journal(cluster.path("node0", "backing", "store0.img"))
    assert cluster.start("node0", "node2", "gateway0")
    label = read_label(cluster, "volume", 0, 30)
    expect(label in (None, "new"), f"without node1, the read waits or returns 'new': {label!r}")
    assert cluster.start("node1")
    is_healthy = bool(cluster.healthy(20))
    label = read_label(cluster, "volume", 0, 30)
    expect(label == "new", f"with node1, the read returns 'new': {label!r}; healthy: {is_healthy}")
finish("a damaged batch of commit marks")
