"""`cluster issue` accepts a name again after its revocation."""

import pytest

from harness.access import run_as


@pytest.mark.parametrize("holder", ["", "alice"])
def test_revoked_name_is_issued_again(cluster, holder):
    cluster.run("cluster", "issue", "admin", "alice", "--dir", cluster.directory)
    command = ("cluster", "issue", "nbd-client", "host7", "--dir", cluster.directory)
    cluster.run(*command)
    cluster.run("status")  # Publishes the certificate list.
    assert run_as(cluster, holder, "cluster", "revoke", "host7").returncode == 0
    cluster.run(*command)
