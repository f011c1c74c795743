"""Under libvirt before 9.2, a gateway restart fails a guest's I/O on NBD.

Steps: boot a domain with the XML of `attach-args --front-end nbd`. Stop the gateway (not with
--control), and write.
Expected: the write waits for the gateway.
Actual: it fails at once, because libvirt has dropped the <reconnect> element.
"""
from packaged_fleet import *


def main():
    with Fleet() as fleet:
        host = fleet.hosts[0]
        fleet.create_volume("vm1", host)
        domain = Domain(host, "guest", get_disk_xml(host, "vm1", "nbd"))
        domain.boot()
        assert domain.write_marker("before", timeout=60) == "written"
        if not IS_CONTROL:
            host.control_unit("stop", "gateway")
        output = domain.write_marker("after")
        return None if output in (None, "written") else f"the guest's write failed: {output}"


run_main(main)
