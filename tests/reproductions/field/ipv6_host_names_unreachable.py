"""Nodes from `cluster issue` are unreachable if their host names have only IPv6 addresses
(docs/deployment.md).

Steps: issue three nodes by host name, with a private /etc/hosts that maps the names to an IPv6
address.
Expected: `status` shows 3 of 3 nodes up. Actual: they listen on 0.0.0.0, and every connection is
refused.
--control maps the names to an IPv4 address.
"""
from fleet import *


class NamedFleet(Fleet):
    def issue(self, role, spec, *options, **keywords):
        if role != "node":
            return super().issue(role, spec, *options, **keywords)
        self.roles[spec] = role
        return run_command(
            WALBD,
            "cluster",
            "issue",
            "node",
            f"{spec}={spec}:{7400 + int(spec[4:])}",
            "--store",
            self.get_path(spec, "store0.img"),
            "--store-size",
            "1G",
            "--journal-size",
            "16M",
            "--dir",
            self.directory,
            check=True,
        )

    def is_everything_up(self):
        return all("is ready" in self.read_log(node) for node in self.nodes)


def main():
    fleet = NamedFleet()
    with open(fleet.root + "/hosts", "w") as hosts:
        hosts.write(
            f"127.0.0.1 localhost\n{NBD_HOST if IS_CONTROL else 'fd00::1'} node0 node1 node2\n"
        )
    run_command("ip", "address", "add", "fd00::1/128", "dev", "lo", check=True)
    run_command(
        "mount", "--bind", fleet.root + "/hosts", "/etc/hosts", check=True
    )  # In the private namespace.
    with fleet:
        expect(
            "3 of 3 up" in print_result(fleet.cli("status"), 400).text, "the nodes are reachable"
        )


run_test(main)
