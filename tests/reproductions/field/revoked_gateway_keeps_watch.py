"""A watch that a gateway's certificate opened in etcd outlasts its revocation.

Steps: watch the catalog with host0's certificate, revoke host0, and create a volume.
Expected: the watch does not report the volume.
Actual: it does.
"""
from fleet import *


def test_watch_after_revocation():
    with Fleet() as fleet:
        output_path = fleet.root + "/watch"
        fleet.spawn(
            "etcdctl",
            "--cacert=ca-cert.pem",
            "--cert=cert.pem",
            "--key=key.pem",
            f"--endpoints=https://{fleet.etcd_addresses[0]}",
            "watch",
            "--prefix",
            "/walbd/catalog/volumes/",
            cwd=fleet.get_path("host0"),
            stdout=open(output_path, "w"),
        )

        def is_new_volume_reported(name):
            fleet.create_volume(name, "4M", gateway=None)
            return wait_until(lambda: name in open(output_path).read(), 5)

        assert any(is_new_volume_reported(f"before{index}") for index in range(10))
        fleet.cli("cluster", "revoke", "host0", check=True)
        expect(not is_new_volume_reported("after-revocation"), "the watch has ended")


run_test(test_watch_after_revocation)
