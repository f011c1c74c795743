"""`status` says `ok` while a gateway reaches only one node, and a write waits.

Steps: drop the gateway's packets to two nodes, and write.
Expected: `status --check` fails within 15 s.
Actual: it exits 0.
"""
from fault_injection import *

GATEWAY_GROUP_ID = 4321


def test_status_without_gateway_path():
    with Cluster() as cluster:
        cluster.create_volume("volume")
        cluster.stop_processes("gateway0")
        start_with_group(cluster, "gateway0", GATEWAY_GROUP_ID)
        handle = cluster.connect_nbd("volume")
        handle.pread(BLOCK_SIZE, 0)
        set_output_rules(
            *(
                f"meta skgid {GATEWAY_GROUP_ID} tcp dport {cluster.get_port(node)} drop"
                for node in cluster.nodes[:2]
            )
        )
        assert isinstance(
            call_with_timeout(15, lambda: handle.pwrite(make_block("data"), 0)), TimeoutError
        )
        cluster.run_logged("status")
        return [] if cluster.run_cli("status", "--check").returncode else ["status --check exits 0"]


run_main(test_status_without_gateway_path)
