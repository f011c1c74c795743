"""Direct access to the etcd of a local cluster."""

import base64
import json
import shutil
import subprocess

from .cluster import Cluster
from .processes import TIMEOUT_SECONDS, run_command


def run_etcdctl(cluster: Cluster, holder: str, *arguments: object,
                check: bool = False) -> subprocess.CompletedProcess[str]:
    """Uses the certificate in the subdirectory `holder`; "" selects the administrator's."""
    directory = cluster.directory / holder
    prefix = "client-" if (directory / "client-cert.pem").exists() else ""
    return run_command(
        "env", "-i", shutil.which("etcdctl"), "--cacert", cluster.directory / "ca-cert.pem",
        "--cert", directory / f"{prefix}cert.pem", "--key", directory / f"{prefix}key.pem",
        "--endpoints", cluster.read_config()["cluster"]["etcd_endpoints"][0],
        "--command-timeout", f"{TIMEOUT_SECONDS / 2}s", *arguments, check=check)


def read_persistent_keys(cluster: Cluster) -> dict[str, str]:
    """Returns the value of each key that has no lease."""
    reply = run_etcdctl(cluster, "", "get", "--prefix", "/walbd/", "--write-out=json", check=True)
    return {base64.b64decode(entry["key"]).decode():
            base64.b64decode(entry.get("value", "")).decode()
            for entry in json.loads(reply.stdout)["kvs"] if "lease" not in entry}


def put_key(cluster: Cluster, key: str, value: str) -> None:
    run_etcdctl(cluster, "", "put", "--", key, value, check=True)
