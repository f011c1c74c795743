"""After a loss of its data, etcd admits every certificate until a controller or a node acts.

Steps: stop the nodes and the controller, restart etcd without its data (with it, for --control),
and write a key with a gateway's certificate.
Expected: etcd refuses the write.
Actual: it accepts it.
"""
from fleet import *


def test_access_after_loss():
    with Fleet() as fleet:
        fleet.stop(*fleet.nodes, "controller0", "etcd0")
        if not IS_CONTROL:
            shutil.rmtree(fleet.get_path("etcd0", "data"))
        fleet.start("etcd0")
        assert wait_until(lambda: fleet.etcdctl("get", "/walbd/test-key").returncode == 0, 60)
        result = fleet.etcdctl("put", "/walbd/test-key", "", directory=fleet.get_path("host0"))
        expect("permission denied" in result.text,
               f"etcd refuses the gateway's write: {result.text}")


run_test(test_access_after_loss)
