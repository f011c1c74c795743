"""Stores of release 0.1 on full file systems cannot start after the switch, so no space can be
freed.

Steps: three nodes of 0.1 have sparse store files on file systems that one volume has filled. Every
process is upgraded, and the format version rises. Two nodes are then restarted.
Expected (docs/guarantees.md): reads work on a full file system, and `volume delete` returns the
space.
Actual: each store retries the write of its new property record ("offset 528384: No space left on
device") without end. The nodes ignore SIGTERM and never become ready again, every volume is
unavailable, and `volume delete` frees nothing on them.
--control creates the cluster with this release.
"""
from harness import *

with Cluster(
    journal="8M", store="1G", executable=WALBD if IS_CONTROL else WALBD_0_1, start=False
) as c:
    for name in c.nodes:
        c.mount_tmpfs(c.path(name, "disk"), "64M")
        c.edit(name, '"store0.img"', '"disk/store0.img"')
    c.up()
    c.create("data", "16M")
    c.create("filler", "128M")
    client = Client(c, "data").fill()
    client.close()
    time.sleep(1)
    filler = Client(c, "filler", blocks=32768)
    for first in range(0, 32768, 64):
        if all(shutil.disk_usage(c.path(name, "disk")).free == 0 for name in c.nodes):
            break
        filler.write(first, 64)
        time.sleep(0.02)
    filler.close()
    c.executable = WALBD
    for name in ["controller0", "gateway0", *c.nodes]:
        c.stop(name)
        assert c.start(name)
    assert wait_for(lambda: c.status()["format"]["version"] >= 2, 30)
    time.sleep(2)
    client.reconnect()
    assert client.audit() == 0
    client.close()
    c.show()
    for name in c.nodes[:2]:
        c.signal(signal.SIGTERM, name)
        expect(wait_for(lambda: not c.alive(name), 10), f"{name} exits on SIGTERM")
        c.kill(name)
        expect(
            run(WALBD, "dev", "start", name, "--dir", c.dir, timeout=15).returncode == 0,
            f"{name} starts",
        )
    note("log:\n" + c.log("node0", 3))
    expect(
        within(15, lambda: client.reconnect() and client.audit() == 0) is True,
        "volume data is readable",
    )
    result = c.cli("volume", "delete", "filler", "--yes", "--ignore-unreachable")
    note("delete:", result.text)
    expect(
        wait_for(
            lambda: all(shutil.disk_usage(c.path(name, "disk")).free > MIB for name in c.nodes), 15
        ),
        "the deletion returns the space",
    )
    c.show()
finish("a store of 0.1 on a full file system opens after the switch")
