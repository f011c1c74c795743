"""Purging the package leaves its services running, and a reinstallation cannot restart them.

Steps: run the three units on one machine. Purge the package. Install it again, and restart
walbd-node.
Expected: the services stop when their package is removed, as Debian's do.
Actual: all three keep serving from a deleted executable, without unit files. No data is deleted.
With --control the units are stopped first.
"""
from packaged_fleet import *


def main():
    with Fleet(gateway_user="walbd", has_libvirt=False) as fleet:
        host = fleet.hosts[0]
        if IS_CONTROL:
            host.run_shell("systemctl stop walbd-{node,gateway,controller}")
        note("maintainer scripts:", host.run_shell("cd /var/lib/dpkg/info; echo walbd.p*").text)
        host.run_shell("dpkg --no-triggers --purge walbd; test -s /var/lib/walbd/store0.img")
        running_roles = [
            role
            for role in ("node", "gateway", "controller")
            if host.get_unit_property(role, "MainPID") != "0"
        ]
        host.run_shell("dpkg --no-triggers -i /shared/walbd_*.deb")
        note(host.control_unit("restart", "node", check=False).text)
        return running_roles and f"still running after the purge: {running_roles}"


run_main(main)
