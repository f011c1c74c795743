"""After a failed `virsh restore`, the retry under the same open handover runs without its disk.

Steps: `virsh save` a domain with a vhost-user disk. Run `volume handover start`. Restore an
incomplete copy of the file, which fails before the guest runs. Restore the complete file. Run
`handover end`.
Expected: the guest reads its disk. The handover started before its QEMU, and nothing has written.
Actual: the restore and `handover end` exit 0, and the guest's requests wait for good.
With --control the failed restore is left out. --start-again repeats `handover start` before the
retry.
"""
from packaged_fleet import *


def main():
    with Fleet() as fleet:
        host = fleet.hosts[0]
        fleet.create_volume("vm1", host)
        domain = Domain(host, "guest", get_disk_xml(host, "vm1", "vhost-user"))
        domain.boot()
        assert domain.write_marker("marker") == "written"
        domain.run_virsh("save", "/var/tmp/state")
        fleet.run_walbd("volume", "handover", "start", "vm1", "--to", host.name)
        if not IS_CONTROL:
            host.run_shell("head -c 20M /var/tmp/state >/var/tmp/partial")
            assert host.run_virsh("restore", "/var/tmp/partial", check=False).returncode == 1
        if "--start-again" in sys.argv:
            fleet.run_walbd("volume", "handover", "start", "vm1", "--to", host.name, check=False)
        note(fleet.describe_attachment("vm1"))
        host.run_virsh("restore", "/var/tmp/state")
        time.sleep(2)
        fleet.run_walbd("volume", "handover", "end", "vm1")
        marker = domain.read_marker(timeout=25)
        note(fleet.describe_attachment("vm1"))
        return marker != "marker" and "the restored guest's read did not complete in 25 s"


run_main(main)
