"""Gives a local cluster gateways from `walbd cluster issue`, and examines what they reach."""

import json
import shutil
import socket
import ssl
import subprocess
from pathlib import Path

from .cluster import Cluster
from .etcd import run_etcdctl
from .processes import TIMEOUT_SECONDS, run_command


def issue_gateway(cluster: Cluster, name: str, *options: object) -> None:
    """Replaces the trusted certificate of `dev up`, and keeps the configuration."""
    config = cluster.get_config_path(name).read_text()
    shutil.rmtree(cluster.directory / name)
    cluster.run("cluster", "issue", "gateway", f"{name}=127.0.0.1", "--dir", cluster.directory,
                *options)
    cluster.get_config_path(name).write_text(config)


def issue_confined_gateways(cluster: Cluster) -> None:
    """For a cluster that has not started: it never learns of the trusted certificates."""
    names = [name for name in cluster.list_processes() if name.startswith("gateway")]
    for name in names:
        (cluster.directory / name / "cert.pem").unlink()
    for path in cluster.directory.rglob("certificates.txt"):
        path.unlink()
    for name in names:
        issue_gateway(cluster, name, "--offline")


def start_cluster_with_legacy_gateways(cluster: Cluster, gateways: int = 1) -> Cluster:
    """The gateways have certificates as release 0.1 issued them, which share one etcd user."""
    cluster.configure(gateways=gateways)
    for path in cluster.directory.rglob("certificates.txt"):
        path.unlink()
    for name in (f"gateway{index}" for index in range(gateways)):
        run_command("openssl", "req", "-x509", "-days", 3650, "-subj", f"/OU={name}/CN=gateway",
                    "-config", "/dev/null", "-addext", "basicConstraints=critical,CA:FALSE",
                    "-addext", "keyUsage=critical,digitalSignature",
                    "-addext", "extendedKeyUsage=clientAuth,serverAuth",
                    "-addext", "subjectAltName=IP:127.0.0.1",
                    "-CA", cluster.directory / "ca-cert.pem",
                    "-CAkey", cluster.directory / "ca-key.pem",
                    "-key", cluster.directory / name / "key.pem",
                    "-out", cluster.directory / name / "cert.pem")
    cluster.start(*cluster.list_processes())
    return cluster


def start_confined_cluster(cluster: Cluster, nbd_tcp: bool = False) -> Cluster:
    """As in docs/deployment.md, the two gateways are issued before etcd has ever run."""
    cluster.configure(gateways=2, nbd_tcp=nbd_tcp)
    issue_confined_gateways(cluster)
    cluster.start(*cluster.list_processes())
    cluster.wait_until_epoch_has_all_nodes()
    return cluster


def copy_credentials(cluster: Cluster, name: str, copy_name: str) -> Path:
    """Returns a directory of the cluster that keeps the present files of `name`."""
    copy = cluster.directory / "copies" / copy_name
    copy.mkdir(parents=True)
    for path in [*(cluster.directory / name).glob("*.pem"), cluster.get_config_path(name)]:
        shutil.copy(path, copy)
    return copy


def run_as(cluster: Cluster, holder: str | Path,
           *arguments: object) -> subprocess.CompletedProcess[str]:
    return cluster.run(*arguments, "--config", cluster.directory / holder / "walbd.toml",
                       check=False)


def get_gateway_access(cluster: Cluster) -> dict[str, str]:
    return {gateway["name"]: gateway["access"] for gateway in cluster.get_status()["gateways"]}


def get_grants(cluster: Cluster, volume_name: str) -> list[str]:
    info = json.loads(cluster.run("volume", "info", volume_name, "--json").stdout)
    return info["settings"]["granted_gateways"]


def is_admitted_by_etcd(cluster: Cluster, holder: str | Path) -> bool:
    result = run_etcdctl(cluster, str(holder), "get", "/walbd/cluster")
    assert result.returncode == 0 or "permission denied" in result.stderr, result
    return result.returncode == 0


def is_admitted_by_store(cluster: Cluster, holder: str | Path, node: str,
                         expected_alert: str = "CERTIFICATE_REVOKED") -> bool:
    """A store that admits the certificate sends a heartbeat, and otherwise an alert."""
    host, port = cluster.read_config(node)["node"]["stores"][0]["listen"].split(":")
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname = False
    context.verify_mode = ssl.CERT_NONE
    directory = cluster.directory / holder
    context.load_cert_chain(directory / "cert.pem", directory / "key.pem")
    with (socket.create_connection((host, int(port)), TIMEOUT_SECONDS) as connection,
          context.wrap_socket(connection) as stream):
        try:
            return bool(stream.recv(1))
        except ssl.SSLError as error:
            assert expected_alert in str(error), error
            return False
