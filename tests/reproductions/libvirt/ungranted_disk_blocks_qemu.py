"""A vhost-user disk without a grant blocks QEMU's start, and with autostart all of libvirtd.

Steps: host0 runs an autostart domain on volume vm1, and has two more autostart domains without a
walbd disk. host0 loses power. Run `volume takeover vm1 --to host1`, start the VM there, and end the
handover. host0 boots again.
Expected (docs/virtual-machines.md#what-the-guest-sees): the second QEMU starts, its requests wait,
and `walbd status` lists it.
Actual: that QEMU blocks before its monitor works. libvirtd on host0 answers no command, so even
`virsh destroy` hangs, and `walbd status` says ok and lists nothing.
With --control there is no takeover. With --grant, host0 is granted the volume again before it
boots.
"""
from packaged_fleet import *


def main():
    with Fleet() as fleet:
        host0, host1, _ = fleet.hosts
        fleet.create_volume("vm1", host0)
        domain = Domain(host0, "guest", get_disk_xml(host0, "vm1", "vhost-user"))
        domain.run_virsh("autostart")
        for name in ("other1", "other2"):
            Domain(host0, name, "").run_virsh("autostart")
        domain.boot()
        assert domain.write_marker("marker") == "written"
        host0.power_off()
        if not IS_CONTROL:
            fleet.run_walbd("volume", "takeover", "vm1", "--to", "host1", "--yes")
            successor = Domain(host1, "guest", get_disk_xml(host1, "vm1", "vhost-user"))
            successor.boot()
            assert successor.read_marker() == "marker"
            fleet.run_walbd("volume", "handover", "end", "vm1")
        if "--grant" in sys.argv:
            fleet.run_walbd("volume", "attach", "vm1", "--to", "host0")
        host0.boot()
        host0.run_shell("systemctl start libvirtd", timeout=60)
        result = host0.run_virsh(
            "list", "--all", check=False, timeout=int(get_option("--timeout", 45))
        )
        note(
            "QEMU processes:",
            host0.run_shell(
                "cat /proc/[0-9]*/cmdline | tr '\\0' '\\n' | grep ^guest= | xargs", check=False
            ).text,
        )
        note(
            fleet.run_walbd("status", is_quiet=True).text, "\n" + host0.read_log("walbd-gateway", 1)
        )
        domain.run_virsh("destroy", check=False, timeout=10)
        return result.returncode == 124 and "libvirtd on the returned host does not answer"


run_main(main)
