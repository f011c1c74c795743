"""The version of the installed etcd. No test here sends it a request."""

import re

import pytest

from harness.processes import run_command

# The first release of 3.4 with the fixes for CVE-2026-33343, CVE-2026-33413 and CVE-2026-44283.
FIRST_FIXED_VERSION = (3, 4, 44)


class OutdatedEtcdError(Exception):
    """The version of etcd is below `FIRST_FIXED_VERSION`."""


# It is not strict, because the result depends on the host's package and not on walbd's code.
@pytest.mark.xfail(strict=False, raises=OutdatedEtcdError, reason="Debian 12 has etcd 3.4.23")
def test_installed_etcd_is_at_least_the_release_with_the_authorization_fixes():
    output = run_command("etcd", "--version").stdout
    match = re.search(r"^etcd Version: (\d+)\.(\d+)\.(\d+)", output, re.MULTILINE)
    assert match, f"`etcd --version` printed no version: {output!r}"
    version = tuple(int(number) for number in match.groups())
    if version < FIRST_FIXED_VERSION:
        raise OutdatedEtcdError(f"etcd has version {version}, expected {FIRST_FIXED_VERSION}")
