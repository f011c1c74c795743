"""Runs virsh_migration.py, which shares the containers of the scripts in libvirt/."""

import os

import pytest

from test_known_issues import run_script


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
@pytest.mark.parametrize("front_end", ["vhost-user", "nbd"])
def test_virsh_migrates_saves_and_restores_a_database(request, front_end):
    result = run_script("virsh_migration", request.config.option.walbd, "--front-end", front_end)
    assert result.returncode == 0, result.stdout
