"""Before the switch, a gateway issued with release 0.1 cannot start once the last other one was
removed.

Steps: in a cluster of 0.1, the only gateway is stopped and removed with this release's `gateway
remove`. Its successor is issued with 0.1, as the changelog requires until the switch.
Expected: it starts.
Actual: etcd's shared gateway user has been deleted for good, so it exits with "permission denied".
This release cannot issue a gateway before the switch.
--control does not remove the first gateway.
"""
from harness import *

with Cluster(journal="4M", store="128M", executable=WALBD_0_1) as c:
    c.stop("gateway0")
    if not IS_CONTROL:
        c.cli("gateway", "remove", "gateway0", executable=WALBD, check=True)
    run(
        WALBD_0_1,
        "cluster",
        "issue",
        "gateway",
        "host1",
        "--socket",
        c.root + "/nbd.sock",
        "--dir",
        c.dir,
        check=True,
    )
    result = run(WALBD_0_1, "gateway", "--config", c.path("host1", "walbd.toml"), timeout=5)
    expect(result.returncode == 124, f"the new gateway keeps running ({result.text})")
finish("a gateway can be added before the switch")
