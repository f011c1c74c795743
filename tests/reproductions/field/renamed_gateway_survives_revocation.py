"""Revoking a gateway of release 0.1 whose name is not its certificate's has no effect.

Release 0.1 ($WALBD_0_1) lets a gateway run under any name, and step 1 of the upgrade asks for
distinct names.

Steps: the gateway runs as hv7 with the certificate that 0.1 issued as host0. Upgrade. `status`
lists `Unconfined: hv7`. Run `walbd cluster revoke hv7`.

Expected: the stores refuse the gateway, or the command says that they do not.
Actual: the command names etcd as the only access that remains, and `status` shows `Revoked: hv7`
and no unconfined gateway. The gateway keeps writing, and attaches other volumes.

--control keeps the name host0.
"""
import os
import time
from fleet import *


def main():
    with Fleet(executable=os.path.abspath(os.environ["WALBD_0_1"]), gateways=()) as fleet:
        name = "host0" if IS_CONTROL else "hv7"
        fleet.issue("gateway", "host0")
        fleet.install("host0")
        config_path = fleet.get_path("host0", "walbd.toml")
        config = open(config_path).read().replace('name = "host0"', f'name = "{name}"')
        open(config_path, "w").write(config)
        fleet.start("host0")
        fleet.gateways = [name]
        fleet.create_volume("vm1", gateway=None)
        fleet.create_volume("vm2", gateway=None)
        upgrade_fleet(fleet)
        client = Client(fleet, "vm1").start_load()
        print_result(fleet.cli("cluster", "revoke", name))
        time.sleep(10)
        if "Revoked:" in print_result(fleet.cli("status")).text:
            expect(not client.wait_for_progress(5), "the revoked gateway's I/O has stopped")
            expect(
                call_with_timeout(10, lambda: Client(fleet, "vm2").write_blocks(0, 1)) is not True,
                "the revoked gateway cannot write another volume",
            )


run_test(main)
