"""`cluster revoke` by a second administrator, of a name that was revoked and issued again."""

import pytest

from harness.access import is_admitted_by_store, run_as


@pytest.mark.parametrize("is_offline,is_unpublished", [
    (False, False), (False, True), (True, False),
    pytest.param(True, True, marks=pytest.mark.xfail(
        raises=AssertionError, strict=False,
        reason="journal/bugs/revoke_misses_reissued_name.md"))])
def test_reported_revocation_ends_the_new_certificate(cluster, is_offline, is_unpublished):
    cluster.run("cluster", "issue", "admin", "alice", "bob", "--dir", cluster.directory)
    cluster.run("cluster", "revoke", "bob", check=False)
    cluster.run("cluster", "issue", "admin", "bob", "--dir", cluster.directory,
                *(["--offline"] if is_offline else []))
    if not is_unpublished:
        cluster.run("status")  # Copies certificates.txt to etcd.
    if not is_admitted_by_store(cluster, "bob", "node0"):
        pytest.fail("node0 refuses the new certificate of bob before its revocation")

    result = run_as(cluster, "alice", "cluster", "revoke", "bob")
    is_reported = "the revocation of admin bob is recorded" in result.stderr
    assert is_reported != is_admitted_by_store(cluster, "bob", "node0"), result.stderr
