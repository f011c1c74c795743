"""A confined gateway's certificate reads the record of a volume that it was not granted.

Steps: create a volume without a grant, and list the catalog with host0's certificate.
Expected: the list does not have the volume.
Actual: it does.
"""
from fleet import *


def test_catalog_access():
    with Fleet() as fleet:
        fleet.create_volume("ungranted", gateway=None)
        arguments = ("get", "--prefix", "/walbd/catalog/volumes/", "--keys-only")
        assert "ungranted" in fleet.etcdctl(*arguments).stdout
        result = fleet.etcdctl(*arguments, directory=fleet.get_path("host0"))
        expect("ungranted" not in result.stdout, f"etcd hides the volume: {result.text}")


run_test(test_catalog_access)
