"""A revoked node keeps its access to etcd, and so does a revoked controller or administrator.

Steps: revoke node2, and read the catalog with its certificate.
Expected: etcd refuses the request.
Actual: it answers.
"""
from fleet import *


def test_access_after_revocation():
    with Fleet() as fleet:
        fleet.create_volume("volume")
        fleet.stop("node2")
        result = fleet.cli("cluster", "revoke", "node2", "--dir", fleet.directory)
        assert "is recorded" in result.text, result.text
        time.sleep(5)
        result = fleet.etcdctl(
            "get",
            "--prefix",
            "/walbd/catalog/volumes/",
            "--keys-only",
            directory=fleet.get_path("node2"),
        )
        expect(result.returncode != 0, f"etcd refuses the revoked node: {result.text}")


run_test(test_access_after_revocation)
