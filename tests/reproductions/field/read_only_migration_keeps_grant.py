"""Each live migration of a VM with a read-only disk leaves the source's grant behind.

docs/volumes.md: if the destination "has opened the volume and the source has exited", only its
grant remains.

Steps: a QEMU process has the volume through `attach-args --read-only`. Migrate it from host0 to
host1, and then to host2, each time between `handover start` and `handover end`, and stop the source
before the latter.

Expected: only host2 has a grant.
Actual: host0, host1 and host2 have one. After the VM has stopped, a client on host0 overwrites the
volume.

--control attaches the disk writable. The VM does not write in either case.
"""
from fleet import *
from qemu_vm import Vm


def main():
    with Fleet(gateways=("host0", "host1", "host2")) as fleet:
        fleet.create_volume("vm1")
        disks = {"vm1": [] if IS_CONTROL else ["--read-only"]}
        source = Vm(fleet, "host0", disks)
        for gateway in ("host1", "host2"):
            source.run_qemu_io("vm1", "read 0 4k")
            fleet.cli("volume", "handover", "start", "vm1", "--to", gateway, check=True)
            uri = f"unix:{fleet.root}/{gateway}.migration"
            destination = Vm(fleet, gateway, disks, "-incoming", uri)
            source.migrate_to(uri)
            source.stop_process()
            print_result(fleet.cli("volume", "handover", "end", "vm1", check=True))
            source = destination
            expect(
                call_with_timeout(20, lambda: source.run_qemu_io("vm1", "read 0 4k")) is not None,
                f"the VM reads on {gateway}",
            )
        time.sleep(5)
        grants = fleet.get_volume("vm1")["settings"]["granted_gateways"]
        expect(grants == ["host2"], f"only host2 has a grant: {grants}")
        source.stop_process()
        time.sleep(1)
        expect(
            call_with_timeout(10, lambda: Client(fleet, "vm1").write_blocks(0, 1)) is not True,
            "a client on host0 cannot write",
        )


run_test(main)
