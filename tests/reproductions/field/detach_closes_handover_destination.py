"""`volume detach` without --force disconnects a handover's plain destination client.

Steps: start a handover to host1. A plain NBD client connects there and reads. Run `volume detach
vm1 --from host1`.
Expected: it is refused, because that gateway has a client. Actual: it exits 0, and the client is
disconnected.
--control lets the client write first.
"""
from fleet import *


def main():
    with Fleet(gateways=("host0", "host1")) as fleet:
        fleet.create_volume("vm1")
        fleet.cli("volume", "handover", "start", "vm1", "--to", "host1", check=True)
        client = Client(fleet, "vm1", gateway="host1")
        client.write_blocks(0, 1) if IS_CONTROL else client.count_mismatches(0, 1)
        expect(
            print_result(fleet.cli("volume", "detach", "vm1", "--from", "host1")).returncode == 1,
            "it is refused",
        )
        client.expect_intact()


run_test(main)
