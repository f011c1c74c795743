"""After the changelog's `dev up --nbd-tcp`, no process of a local cluster can return to release
0.1.

Steps: a local cluster of 0.1 runs. `walbd dev up --nbd-tcp` is run with this release, as step 3 of
the changelog says. The cluster is still at format version 1. node0 is stopped, and started with
0.1.
Expected (docs/upgrading.md): before the switch, any process can be restarted with 0.1.
Actual: every `dev` command of 0.1 fails on the unknown key nbd_tcp in dev.toml, which has version =
1.
--control leaves out --nbd-tcp.
"""
from harness import *

with Cluster(journal="8M", store="512M", executable=WALBD_0_1) as c:
    run(WALBD, "dev", "up", "--dir", c.dir, *([] if IS_CONTROL else ["--nbd-tcp"]), check=True)
    assert "Format:      version 1" in c.cli("status", executable=WALBD).text
    c.stop("node0")
    expect(c.start("node0"), "node0 starts with release 0.1")
finish("a process returns to 0.1 before the switch")
