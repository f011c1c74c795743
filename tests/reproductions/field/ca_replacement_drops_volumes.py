"""Replacing the CA of an upgraded cluster takes every attached volume down, with `Health: ok`.

Steps: upgrade a cluster of release 0.1 ($WALBD_0_1). A client writes through its gateway. Revoke an
administrator, and replace the CA as that command advises and docs/security.md describes: "issue
every name again", with the same commands as the first time.

Expected: the client continues, as it does after `cluster reissue`, or a step warns that grants are
missing.
Actual: the new certificate is confined and has no grants, so the volume stops when the second node
restarts. `status` shows `Health: ok` and still lists the gateway as `Unconfined`. `volume attach`
says that it "reaches every volume without a grant".

--control runs `volume attach` before the replacement.
"""
import os
from fleet import *


def main():
    with Fleet(executable=os.path.abspath(os.environ["WALBD_0_1"])) as fleet:
        fleet.create_volume("vm1", gateway=None)
        fleet.issue("admin", "bob")
        upgrade_fleet(fleet)
        client = Client(fleet, "vm1", reconnects=True).start_load()
        assert "is recorded" in print_result(fleet.cli("cluster", "revoke", "bob")).text
        if IS_CONTROL:
            fleet.cli("volume", "attach", "vm1", "--to", "host0", check=True)
        fleet.replace_ca(
            lambda step: log(f"after {step}: I/O continues: {bool(client.wait_for_progress(3))}")
        )
        if not expect(client.wait_for_progress(15), "I/O continues after the replacement"):
            fleet.print_log("host0", 1)
            print_result(fleet.cli("status"))
            print_result(fleet.cli("volume", "attach", "vm1", "--to", "host0"))


run_test(main)
