"""A gateway never exits after SIGTERM if several VMs exited while their volumes had no quorum.

Steps: four VMs (NBD clients with the volume's id in the export name) attach one volume each. The
gateway loses its quorums: two of three nodes are killed. The VMs exit 5 s apart, as at a host's
shutdown. The gateway gets SIGTERM. With --control there is only one VM.

Expected: the gateway exits, after at most its drain timeout of 10 s and 2 s more.
Actual: it closes its listeners and runs on for as long as the quorums are missing. It ignores
further SIGTERMs and keeps its name, so a new gateway cannot start either.
"""
from common import *

VM_COUNT = 1 if "--control" in sys.argv else 4
EXIT_TIMEOUT_SECONDS = 100
VM = """
import nbd
import sys
import time
handle = nbd.NBD()
handle.set_export_name(sys.argv[2])
handle.connect_unix(sys.argv[1])
handle.pwrite(b"x" * 4096, 0)
print("attached", flush=True)
time.sleep(120)
"""

try:
    with Cluster() as cluster:
        vms = []
        for index in range(VM_COUNT):
            cluster.create(f"v{index}", "16M")
        for volume in cluster.status()["volumes"]:
            vms.append(
                cluster.spawn(
                    sys.executable,
                    "-c",
                    VM,
                    cluster.path("gateway0", "nbd.sock"),
                    f"{volume['name']}@{volume['id']}",
                    stdout=subprocess.PIPE,
                )
            )
            assert vms[-1].stdout.readline() == b"attached\n"
        cluster.kill("node1", "node2")
        for vm in vms:
            vm.kill()
            time.sleep(5)
        cluster.signal(signal.SIGTERM, "gateway0")
        seconds = wait_for(lambda: not cluster.alive("gateway0"), EXIT_TIMEOUT_SECONDS)
        if not expect(
            seconds, f"the gateway exits within {EXIT_TIMEOUT_SECONDS} s of SIGTERM: {seconds}"
        ):
            note("gateway log:\n" + cluster.log("gateway0", 6))
            cluster.signal(signal.SIGTERM, "gateway0")
            replacement = run(
                WALBD, "gateway", "--config", cluster.path("gateway0", "walbd.toml"), timeout=20
            )
            note(f"a new gateway exits with {replacement.returncode}: {replacement.text[-250:]}")
            note("the old gateway still runs after a second SIGTERM:", cluster.alive("gateway0"))
except Exception as error:
    print("set-up failed:", repr(error), flush=True)
    os._exit(2)
finish(f"seconds until the exit: {seconds}")
