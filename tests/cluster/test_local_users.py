"""What the other users of a machine can reach in a `dev up` cluster."""

import socket

import pytest

from harness.processes import run_command
from harness.volume import connect

NBD_PORT_INDEX = 2


def is_nbd_port_open(cluster):
    with socket.socket() as client:
        return client.connect_ex(("127.0.0.1", cluster.base_port + NBD_PORT_INDEX)) == 0


def run_dev_up(cluster, *options):
    cluster.allow_exit("gateway0")
    cluster.run_dev("up", *options)
    cluster.start_all()


def test_nbd_port_is_open_only_on_request(cluster, volume):
    assert not is_nbd_port_open(cluster)
    refusal = cluster.run("volume", "uri", volume.name, "--tcp", check=False)
    assert refusal.returncode == 1 and "walbd dev up --nbd-tcp" in refusal.stderr
    run_dev_up(cluster, "--nbd-tcp")
    with connect(cluster.run("volume", "uri", volume.name, "--tcp").stdout.strip()) as handle:
        handle.pwrite(b"content", 0)
    run_dev_up(cluster, "--no-nbd-tcp")
    assert not is_nbd_port_open(cluster)
    with connect(volume.get_uri()) as handle:
        assert handle.pread(7, 0) == b"content"


@pytest.mark.parametrize("command", ["up", "start"])
@pytest.mark.cluster_options(nbd_tcp=True)
def test_nbd_port_of_a_directory_of_release_0_1_closes(cluster, command):
    (cluster.directory / "nbd-tcp").unlink()
    with cluster.edit_config("gateway0") as config:
        config["gateway"]["threads"] = 3
    assert is_nbd_port_open(cluster)
    if command == "up":
        run_dev_up(cluster)
    else:
        cluster.stop("gateway0")
        cluster.start("gateway0")
    assert not is_nbd_port_open(cluster)
    config["gateway"]["listen"] = ["unix:nbd.sock"]
    assert cluster.read_config("gateway0") == config


def test_nbd_port_of_a_directory_of_release_0_2_stays_open(cluster):
    with (cluster.directory / "dev.toml").open("a") as file:
        file.write("nbd_tcp = true\n")
    for _ in range(2):
        run_dev_up(cluster)
        assert is_nbd_port_open(cluster)


@pytest.mark.root
def test_other_user_has_no_access_in_an_existing_directory(new_cluster, directory, create_volume):
    cluster = new_cluster
    cluster.directory.mkdir()
    for path in (directory, cluster.directory):
        path.chmod(0o755)
    cluster.command_prefix = ["sh", "-c", 'umask 022; exec "$@"', "sh"]
    cluster.configure()
    cluster.start_all()
    cluster.run("volume", "attach-args", create_volume().name)

    def find_paths(*condition):
        return run_command("setpriv", "--reuid=nobody", "--regid=nogroup", "--clear-groups", "env",
                           "--chdir=/", "find", cluster.directory, "-mindepth", 1, *condition,
                           "-printf", "%P\n", check=False).stdout.split()

    assert find_paths("-writable") == []
    assert set(find_paths("-readable")) <= {"ca.pem", "cert.pem", "dev.toml", "walbd.toml"}
