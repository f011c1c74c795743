"""A revoked NBD client's writes keep landing after `cluster revoke` has exited 0.

Steps: a volume has --iops 20. A local client is connected. A client with an `nbd-client`
certificate connects over TLS and sends 400 writes of 4 KiB and then a discard of a block that the
local client wrote. They wait for the rate limit. `cluster revoke` ends that certificate. `status`
gives the replicas' commit seq when the command has returned, and again 25 s later. The local client
then reads the volume.

Expected: the command exits 0 only if no access remains, so the volume does not change afterwards.
Actual: it exits 0 and the connection closes, but the queued writes and the discard run for 20 s
more.
With --control the volume has no rate limit.
"""
from full_file_system import *

GATEWAY_HOST, GATEWAY_PORT, WRITE_COUNT = (
    "192.0.2.1",
    18809,
    400,
)  # The address exists only in this namespace.


def get_content_summary(handle):
    data = handle.pread((WRITE_COUNT + 1) * BLOCK, 0)
    return {"written_block_count": data[::BLOCK].count(b"R"), "has_local_block": data[-1:] == b"L"}


def get_commit_seq(cluster):
    return max(replica["commit_seq"] for replica in cluster.replicas("volume"))


def main():
    run("ip", "address", "add", f"{GATEWAY_HOST}/32", "dev", "lo", check=True)
    with Cluster(start=False) as cluster:
        shutil.rmtree(cluster.path("gateway0"))
        run(
            WALBD,
            "cluster",
            "issue",
            "gateway",
            f"gateway0={GATEWAY_HOST}:{GATEWAY_PORT}",
            "--all-volumes",
            "--offline",
            "--socket",
            cluster.path("gateway0", "nbd.sock"),
            "--dir",
            cluster.dir,
            check=True,
        )
        run(WALBD, "cluster", "issue", "nbd-client", "client", "--dir", cluster.dir, check=True)
        cluster.up()
        cluster.create("volume", "64M", *([] if IS_CONTROL else ["--iops", 20]))
        local = cluster.connect("volume")
        local.pwrite(b"L" * BLOCK, WRITE_COUNT * BLOCK)
        remote = nbd.NBD()
        remote.set_uri_allow_local_file(True)
        remote.connect_uri(
            f"nbds://{GATEWAY_HOST}:{GATEWAY_PORT}/volume?tls-certificates={cluster.path('client')}"
        )
        for block in range(WRITE_COUNT):
            remote.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(b"R" * BLOCK)), block * BLOCK)
        remote.aio_trim(BLOCK, WRITE_COUNT * BLOCK)
        deadline = time.monotonic() + 1
        while time.monotonic() < deadline:
            remote.poll(50)
        result = cluster.cli("cluster", "revoke", "client", "--dir", cluster.dir, check=True)
        note("cluster revoke: exit code 0:", result.text)
        time.sleep(1)
        revocation_seq = get_commit_seq(cluster)
        time.sleep(25)
        final_seq = get_commit_seq(cluster)
        expect(
            final_seq == revocation_seq,
            (
                f"the volume is unchanged: commit seq {revocation_seq} 1 s after the revocation, "
                f"then {final_seq}; {get_content_summary(local)}"
            ),
        )


run_main(main)
