"""`handover end` takes a read-only disk from a VM that has just migrated.

docs/volumes.md: if both QEMUs still run at `end`, both grants "remain until one VM is stopped", and
the volume goes to "the destination if the source exits first".

Steps: the volume is set `--read-only`, as a protected image is. Migrate its VM from host0 to host1
under a handover. When the migration has completed, run `handover end`, and then stop the source's
QEMU. Read in the destination.

Expected: the read completes, and host1 has the grant.
Actual: `end` exits 0 without a note and removes the grant of host1. The VM's requests wait until an
operator grants the volume again.

--control leaves the volume writable. The VM does not write in either case.
"""
import time
from fleet import *
from qemu_vm import Vm


def main():
    with Fleet(gateways=("host0", "host1")) as fleet:
        fleet.create_volume("vm1")
        if not IS_CONTROL:
            fleet.cli("volume", "set", "vm1", "--read-only", check=True)
        source = Vm(fleet, "host0", {"vm1": []})
        source.run_qemu_io("vm1", "read 0 4k")
        fleet.cli("volume", "handover", "start", "vm1", "--to", "host1", check=True)
        uri = f"unix:{fleet.root}/migration"
        destination = Vm(fleet, "host1", {"vm1": []}, "-incoming", uri)
        source.migrate_to(uri)
        print_result(fleet.cli("volume", "handover", "end", "vm1", check=True))
        source.stop_process()
        time.sleep(3)
        expect(
            call_with_timeout(30, lambda: destination.run_qemu_io("vm1", "read 0 4k")) is not None,
            "the migrated VM's read completes within 30 s",
        )
        print_result(fleet.cli("volume", "info", "vm1"), 450)


run_test(main)
