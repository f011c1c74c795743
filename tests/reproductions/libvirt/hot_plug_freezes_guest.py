"""Plugging a vhost-user disk while etcd is down freezes the running guest and its attached volumes.

Steps: start a domain on volume vm1. Save the XML of `volume attach-args extra --format libvirt`.
Stop etcd, and run `virsh attach-device`.
Expected: the command fails or only the new disk waits, and vm1 keeps working.
Actual: the guest answers nothing until etcd returns.
With --control, etcd is stopped and no disk is plugged. With --no-grant, etcd runs and extra has no
grant.
"""
from packaged_fleet import *


def main():
    with Fleet() as fleet:
        host, front_end = fleet.hosts[0], get_option("--front-end", "vhost-user")
        for volume in ("vm1", "extra"):
            fleet.create_volume(volume, host)
        domain = Domain(host, "guest", get_disk_xml(host, "vm1", front_end))
        write_file(fleet.shared + "/disk.xml", get_disk_xml(host, "extra", front_end, "vdb"))
        domain.boot()
        assert domain.write_marker("marker") == "written"
        if "--no-grant" in sys.argv:
            fleet.run_walbd("volume", "detach", "extra")
        else:
            fleet.stop_etcd()
        if not IS_CONTROL:
            domain.run_virsh("attach-device", fleet.shared + "/disk.xml", check=False, timeout=10)
        marker = domain.read_marker(timeout=40)
        note("the guest read", marker, "\n" + host.read_log("walbd-gateway", 3))
        if marker == "marker":
            return None
        if "--no-grant" in sys.argv:
            note(fleet.run_walbd("status", is_quiet=True).text, fleet.describe_attachment("extra"))
            fleet.run_walbd("volume", "attach", "extra", "--to", host.name)
        else:
            fleet.start_etcd()
        time.sleep(5)
        note("afterwards, the guest read", domain.read_marker(timeout=20))
        return "the guest was frozen for 50 s"


run_main(main)
