"""The documented upgrade steps revoke running gateways and stop all their volumes.

Steps, from CHANGELOG.md, "Upgrading from 0.1" ($WALBD_0_1): two hosts run copies of the directory
host0, which release 0.1 accepts. Step 1: give each a name of its own, hv1 and hv2. Step 3: restart
every process with this release. Step 4: run `walbd gateway remove host0`, as `status` advises,
because that name holds the switch back.

Expected: the clients of hv1 and hv2 continue, or the command refuses because the certificate is in
use.
Actual: it prints "Removed: host0" and revokes the certificate of both gateways for good. All their
I/O stops, while `status` shows `Health: ok` and both gateways up.

--control gives each host a certificate of its new name in step 1.
"""
import os
import shutil
import time
from fleet import *


def main():
    with Fleet(executable=os.path.abspath(os.environ["WALBD_0_1"])) as fleet:
        fleet.stop("host0")
        del fleet.roles["host0"]
        fleet.gateways = ["hv1", "hv2"]
        for name in fleet.gateways:
            if IS_CONTROL:
                fleet.issue("gateway", name)
                fleet.install(name)
            else:
                shutil.copytree(fleet.directory + "/host0", fleet.get_path(name))
                config = open(fleet.get_path("host0", "walbd.toml")).read().replace("host0", name)
                open(fleet.get_path(name, "walbd.toml"), "w").write(config)
                fleet.roles[name] = "gateway"
            fleet.start(name)
            fleet.create_volume("vm-" + name, gateway=None)
        assert wait_until(fleet.is_everything_up, 30)
        clients = [
            Client(fleet, "vm-" + name, gateway=name, reconnects=True).start_load()
            for name in fleet.gateways
        ]
        fleet.executable = WALBD
        for name in fleet.controllers + fleet.gateways + fleet.nodes:
            fleet.restart(name)
            assert wait_until(fleet.is_everything_up, 60)
        assert all(client.wait_for_progress(20) for client in clients)
        log(
            "status:",
            next(
                line.strip()
                for line in fleet.cli("status").text.splitlines()
                if "gateway remove" in line
            ),
        )
        print_result(fleet.cli("gateway", "remove", "host0"))
        time.sleep(15)
        for client in clients:
            expect(client.wait_for_progress(10), f"the client of {client.gateway} makes progress")
        print_result(fleet.cli("status"))
        fleet.print_log("hv1", 1, "error")


run_test(main)
