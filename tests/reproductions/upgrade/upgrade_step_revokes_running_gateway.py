"""The `gateway remove` that status asks for during an upgrade revokes a running gateway's
certificate.

Steps: in a cluster of release 0.1, which does not compare gateway.name with the certificate,
gateway0 is renamed to hostA in its configuration. Every process is then upgraded under load. status
says that the switch waits for "gateway0", and to run `walbd gateway remove gateway0` (step 4 of the
changelog).
Expected: the stale record is removed and hostA keeps serving, or the command refuses.
Actual: the command exits 0. The stores and etcd refuse hostA from then on, its clients' requests
wait without end, and `cluster reissue hostA` fails. status shows `Health: ok`.
--control renames nothing, and removes a second gateway that is stopped.
"""
from harness import *

with Cluster("--gateways", 2, journal="8M", store="512M", executable=WALBD_0_1) as c:
    c.create("v")
    removed_name = "gateway1" if IS_CONTROL else "gateway0"
    c.stop(removed_name)
    if not IS_CONTROL:
        c.edit("gateway0", 'name = "gateway0"', 'name = "hostA"')
        assert c.start("gateway0")
    c.executable = WALBD
    for name in ["controller0", "gateway0", *c.nodes] + ["gateway1"] * (not IS_CONTROL):
        c.stop(name)
        assert c.start(name)
    client = Client(c, "v").fill().go()
    assert f"walbd gateway remove {removed_name}" in c.show()
    result = c.cli("gateway", "remove", removed_name)
    note(f"gateway remove {removed_name}: exit {result.returncode}: {result.text}")
    time.sleep(3)
    note("format version:", c.status()["format"]["version"])
    expect(client.progresses(30), "the running gateway's client makes progress")
    c.show()
    note("gateway log:\n" + c.log("gateway0", 3))
    if not IS_CONTROL:
        note(run(WALBD, "cluster", "reissue", "hostA", "--dir", c.dir).text)
finish("the documented upgrade steps keep running gateways in service")
