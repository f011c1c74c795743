"""Helpers for clusters with many nodes or volumes."""
import collections
import http.client
import json
import os
import re
import ssl
from concurrent.futures import ThreadPoolExecutor

import harness


class LargeCluster(harness.Cluster):
    """A local cluster with small journals, and etcd's default election timeout."""

    def __init__(self, *options, nodes, controller=None, store="8T", tmpfs_size="4G", **keywords):
        super().__init__(
            *options, nodes=nodes, journal="8M", store=store, tmpfs_size=tmpfs_size, **keywords
        )
        names = os.listdir(self.dir)
        self.etcd_names = sorted(
            name for name in names if name[:4] == "etcd" and name[4:].isdigit()
        )
        self.controller_names = sorted(name for name in names if name.startswith("controller"))
        for name in self.etcd_names:
            path = self.path(name, "etcd.yml")
            lines = [
                line
                for line in open(path)
                if not line.startswith(("heartbeat-interval", "election-timeout"))
            ]
            with open(path, "w") as config_file:
                config_file.writelines(lines)
        for name in self.controller_names if controller else []:
            self.edit(name, r"\[controller\]", "[controller]\n" + controller)

    def get_status(self):
        return json.loads(self.cli("status", "--json", check=True).stdout)

    def count_replicas_by_node(self):
        return collections.Counter(
            replica["node"]
            for volume in self.get_status()["volumes"]
            for replica in volume["replicas"]
        )


def run_concurrently(function, arguments, job_count):
    with ThreadPoolExecutor(job_count) as pool:
        return list(pool.map(function, arguments))


class ApiClient:
    """One keep-alive connection to a controller's REST API."""

    def __init__(self, cluster, address):
        context = ssl.create_default_context(cafile=cluster.path("ca-cert.pem"))
        context.load_cert_chain(
            cluster.path("provisioner", "cert.pem"), cluster.path("provisioner", "key.pem")
        )
        self.connection = http.client.HTTPSConnection(address, timeout=120, context=context)

    def send_request(self, method, path, body=None):
        """Returns the HTTP status, which is 0 after a broken connection, and the decoded body."""
        try:
            self.connection.request(
                method, "/v1" + path, None if body is None else json.dumps(body)
            )
            response = self.connection.getresponse()
            return response.status, json.loads(response.read() or "null")
        except (OSError, http.client.HTTPException) as error:
            self.connection.close()
            return 0, repr(error)


def upgrade_cluster(cluster):
    """Restarts each process with the new release, and waits for a format with shards."""
    cluster.executable = harness.WALBD
    for name in ["controller0", "gateway0", *cluster.nodes]:
        cluster.stop(name)
        if name in cluster.nodes:
            cluster.edit(name, r"\[node\]", '[node]\nmin_shard_journal_size = "4 MiB"')
        assert cluster.start(name)
    assert harness.wait_for(
        lambda: re.search(r"Format: +version [4-9]", cluster.cli("status").stdout), 120
    ), "the format has not risen"
