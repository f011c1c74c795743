"""Runs a cluster on hosts that are network namespaces, and partitions them.

The namespaces are anonymous and have no link to the machine's own network. They disappear with
their last process.
"""

import os
import re
from typing import Iterable

from .cluster import Cluster
from .processes import run_command, start_child, stop_child, wait_until

# Runs etcd, the controller and the command line, and has the bridge.
CONTROL_HOST = "control"

_SUBNET_PREFIX = "198.18.0."  # Reserved for testing by RFC 2544.


class Host:
    def __init__(self, address: str) -> None:
        self.address = address
        self._holder = start_child(["unshare", "--net", "sleep", "infinity"])
        self.pid = self._holder.pid
        namespace_path = f"/proc/{self.pid}/ns/net"
        wait_until(lambda: os.readlink(namespace_path) != os.readlink("/proc/self/ns/net"),
                   f"the namespace of {address} exists", 0.005)
        self.command_prefix = ["nsenter", f"--net={namespace_path}"]

    def run_ip(self, arguments: str) -> None:
        run_command(*self.command_prefix, "ip", *arguments.split())

    def run_nft(self, commands: str) -> None:
        run_command(*self.command_prefix, "nft", commands)

    def close(self) -> None:
        stop_child(self._holder)


class Network:
    """Gives processes of a configured cluster their own hosts, under the same names."""

    def __init__(self) -> None:
        self._hosts: dict[str, Host] = {}

    def start_cluster(self, cluster: Cluster,
                      separate_roles: tuple[str, ...] = ("node", "gateway")) -> None:
        control = self._add_host(CONTROL_HOST)
        cluster.command_prefix = control.command_prefix
        etcd_config_paths = list(cluster.directory.glob("etcd*/etcd.yml"))
        for path in etcd_config_paths:
            path.write_text(re.sub(r"(?<=client-urls: https://)127\.0\.0\.1", control.address,
                                   path.read_text()))
        for name in ["", *cluster.list_processes()[len(etcd_config_paths):]]:
            with cluster.edit_config(name) as config:
                config["cluster"]["etcd_endpoints"] = [
                    endpoint.replace("127.0.0.1", control.address)
                    for endpoint in config["cluster"]["etcd_endpoints"]]
                if name.startswith(separate_roles):
                    host = self._add_host(name)
                    cluster.process_prefixes[name] = host.command_prefix
                    for store in config.get("node", {}).get("stores", []):
                        store["listen"] = store["listen"].replace("127.0.0.1", host.address)
        cluster.start(*cluster.list_processes())

    def list_hosts(self) -> list[str]:
        return list(self._hosts)

    def get_address(self, name: str) -> str:
        return self._hosts[name].address

    def drop_packets(self, sources: Iterable[str], destinations: Iterable[str],
                     verdict: str = "drop") -> None:
        """Drops the packets of one direction, silently with the default nftables `verdict`."""
        addresses = ", ".join(self._hosts[source].address for source in sources)
        for destination in destinations:
            self._hosts[destination].run_nft(
                f"add rule ip faults input ip saddr {{ {addresses} }} {verdict}")

    def drop_connection(self, source_port: int, destination: str) -> None:
        """Silently drops the TCP packets that reach `destination` from `source_port`."""
        self._hosts[destination].run_nft(f"add rule ip faults input tcp sport {source_port} drop")

    def reset_connections(self, destination: str, percent: int) -> None:
        """Answers `percent` of the TCP packets that reach `destination` with a reset."""
        self._hosts[destination].run_nft(
            f"add rule ip faults input meta l4proto tcp numgen random mod 100 < {percent} "
            "reject with tcp reset")

    def partition(self, left: list[str], right: list[str] | None = None) -> None:
        """Separates `left` from `right`, which defaults to every other host."""
        right = right or [name for name in self._hosts if name not in left]
        self.drop_packets(left, right)
        self.drop_packets(right, left)

    def heal(self) -> None:
        for host in self._hosts.values():
            host.run_nft("flush chain ip faults input")

    def close(self) -> None:
        for host in self._hosts.values():
            host.close()

    def _add_host(self, name: str) -> Host:
        host = self._hosts[name] = Host(f"{_SUBNET_PREFIX}{len(self._hosts) + 1}")
        if name == CONTROL_HOST:
            host.run_ip("link add eth0 address 02:00:00:00:00:01 type bridge")
        else:
            control = self._hosts[CONTROL_HOST]
            control.run_ip(f"link add {name} mtu 9000 type veth peer eth0 netns {host.pid}")
            control.run_ip(f"link set {name} master eth0 up")
        host.run_ip("link set lo up")
        host.run_ip(f"address add {host.address}/24 dev eth0")
        host.run_ip("link set eth0 mtu 9000 up")
        host.run_nft("add table ip faults; "
                     "add chain ip faults input { type filter hook input priority 0; }")
        return host
