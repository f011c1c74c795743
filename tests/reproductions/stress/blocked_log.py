"""A gateway whose standard error is a full pipe stops serving.

Steps: start the gateway with a pipe as its log, and fill the pipe (not with --control). Open a
volume, which the gateway logs, and write to it.
Expected: the write completes.
Actual: the gateway's threads wait for the pipe's reader.
"""
from scenario import *

with Cluster() as cluster:
    cluster.create("first")
    cluster.create("second")
    cluster.stop("gateway0")
    reader, writer = os.pipe()
    cluster.serve("gateway", "gateway0", stderr=writer)
    assert read_label(cluster, "first", 0, 60)
    filler = os.open(f"/proc/self/fd/{writer}", os.O_WRONLY | os.O_NONBLOCK)
    try:
        while not IS_CONTROL:
            os.write(filler, b"x")
    except BlockingIOError:
        pass
    result = run("qemu-io", "-f", "raw", cluster.uri("second"), "-c", "write 0 4k", timeout=15)
    expect(result.returncode == 0, f"another volume is opened and written: {result.text}")
finish("blocked log")
