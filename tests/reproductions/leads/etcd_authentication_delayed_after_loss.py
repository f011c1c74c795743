"""After a loss of etcd's data, authentication stays off until the controller has created every
gateway's user.

Expected: a controller restores authentication within 5 s of reaching etcd; the script allows 15 s.
Actual: with 600 issued gateways, a gateway's certificate can write outside its own keys for longer.
--control issues 3 gateways.
"""
from cluster_harness import *


def can_gateway_write(cluster):
    return (
        run_command(
            "etcdctl",
            "--cacert",
            cluster.get_path("ca-cert.pem"),
            "--cert",
            cluster.get_path("host0", "cert.pem"),
            "--key",
            cluster.get_path("host0", "key.pem"),
            "--endpoints",
            f"https://127.0.0.1:{BASE_PORT}",
            "put",
            "/walbd/test-key",
            "",
        ).returncode
        == 0
    )


def test_authentication_after_loss():
    with Cluster() as cluster:
        cluster.run_cli(
            "cluster",
            "issue",
            "gateway",
            *[f"host{index}" for index in range(3 if IS_CONTROL else 600)],
            "--dir",
            cluster.directory,
            check=True,
            timeout=240,
        )
        assert not can_gateway_write(cluster)
        log_message("the gateways are issued")
        cluster.restore_etcd(None)
        start_time = time.monotonic()
        wait_until(lambda: not can_gateway_write(cluster), 100, 1)
        seconds = time.monotonic() - start_time
        log_message(f"the gateway could write for {seconds:.0f} s")
        return [f"authentication was off for {seconds:.0f} s"] if seconds > 15 else []


run_main(test_authentication_after_loss)
