"""While etcd is unreachable at boot, one autostart domain with a vhost-user disk blocks all of
libvirtd.

Steps: install the package, and define autostart domains: one with the default XML of `volume
attach-args --format libvirt`, and two without any walbd disk. Stop libvirtd and the gateway, stop
etcd, and start multi-user.target again, as a boot does.
Expected (docs/installation.md#hypervisors): libvirt waits at most 90 s for the gateway. The domain
with the walbd disk then fails to autostart, and libvirt serves everything else.
Actual: 40 s after that limit, QEMU still retries the socket, and `virsh list` gets no answer.
With --control, etcd keeps running. With --front-end nbd, the documented behavior occurs.
"""
from packaged_fleet import *


def main():
    with Fleet() as fleet:
        host = fleet.hosts[0]
        fleet.create_volume("vm1", host)
        Domain(
            host, "guest", get_disk_xml(host, "vm1", get_option("--front-end", "vhost-user"))
        ).run_virsh("autostart")
        for name in ("other1", "other2"):
            Domain(host, name, "").run_virsh("autostart")
        host.run_shell(
            "systemctl stop 'libvirtd*' walbd-gateway; rm -rf /run/libvirt/qemu /run/walbd"
        )
        if not IS_CONTROL:
            fleet.stop_etcd()
        host.run_shell("systemctl start multi-user.target; systemctl start libvirtd", timeout=110)
        note("libvirtd is", host.run_shell("systemctl is-active libvirtd", check=False).text)
        result = host.run_virsh(
            "list", "--all", check=False, timeout=int(get_option("--timeout", 40))
        )
        note(
            "QEMU processes:",
            host.run_shell(
                "cat /proc/[0-9]*/cmdline | tr '\\0' '\\n' | grep ^guest= | xargs", check=False
            ).text,
        )
        if result.returncode != 124:
            return None
        fleet.start_etcd()
        host.run_virsh("list", "--all", check=False, timeout=30)
        return "libvirtd did not answer until etcd returned"


run_main(main)
