"""`cluster issue` accepts a name in use once its subdirectory is gone.

docs/security.md: "Only `reissue` replaces a key that is not revoked."

Steps: move the issued directories of the gateway host0 and of the NBD client vm-host out of the
cluster directory, as when keys are moved to their machines, or the directory is restored from an
older backup. Issue both names again. (a) Run `cluster revoke vm-host`. (b) Start a second gateway
from the new host0 directory while the first one serves.

Expected: `issue` refuses both names. Otherwise (a) the revocation ends every certificate of the
name, and (b) the second gateway exits 1 and the first is unaffected.
Actual: both are issued without a warning. (a) `revoke` exits 0, and the first certificate still
reads the volume. (b) The second gateway exits 1, but has made a controller revoke the first one,
whose client hangs.

--control leaves the directories in place.
"""
import shutil
import time
from fleet import *


def read_over_tls(certificate_directory):
    handle = nbd.NBD()
    handle.set_uri_allow_local_file(True)
    handle.connect_uri(f"nbds://{NBD_HOST}/vm1?tls-certificates={certificate_directory}")
    return len(handle.pread(BLOCK_SIZE, 0))


def main():
    with Fleet(gateways=("host0=" + NBD_HOST,)) as fleet:
        fleet.create_volume("vm1")
        client = Client(fleet, "vm1").start_load()
        fleet.issue("nbd-client", "vm-host")
        first_certificates = shutil.copytree(fleet.directory + "/vm-host", fleet.root + "/vm-host")
        assert read_over_tls(first_certificates) == BLOCK_SIZE
        if not IS_CONTROL:
            shutil.rmtree(fleet.directory + "/vm-host")
            shutil.rmtree(fleet.directory + "/host0")

        print_result(fleet.issue("nbd-client", "vm-host", check=False))
        if print_result(fleet.cli("cluster", "revoke", "vm-host")).returncode == 0:
            expect(
                call_with_timeout(10, lambda: read_over_tls(first_certificates)) != BLOCK_SIZE,
                "the first certificate of vm-host is refused after the revocation",
            )

        if (
            print_result(
                fleet.issue(
                    "gateway", "host0", "--socket", fleet.root + "/second.sock", check=False
                )
            ).returncode
            == 0
        ):
            second = fleet.spawn(
                WALBD, "gateway", "--config", fleet.directory + "/host0/walbd.toml"
            )
            time.sleep(20)
            log("exit code of the second gateway:", second.poll())
            print_result(fleet.cli("cluster", "audit"))
        expect(client.wait_for_progress(10), "the client of the first gateway makes progress")


run_test(main)
