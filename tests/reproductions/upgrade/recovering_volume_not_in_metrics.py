"""A volume whose force-recover was interrupted disappears from the controller's metrics.

Steps: two of a volume's three disks are lost. `volume force-recover` is interrupted with SIGINT
after it has written the record.
Expected: walbd_cluster_volumes{health="unavailable"} stays 1 while `status` says unavailable and no
client can attach, so WalbdVolumeUnavailable keeps firing.
Actual: every walbd_cluster_volumes series and walbd_cluster_single_copy_volumes are 0, so both
critical alerts resolve while the volume is unavailable and has a single copy.
--control does not run force-recover.
"""
from harness import *
import select
import urllib.request


def read_metrics():
    text = (
        urllib.request.build_opener(urllib.request.ProxyHandler({}))
        .open("http://127.0.0.1:19900/metrics")
        .read()
        .decode()
    )
    note(*re.findall(r"^walbd_cluster_(?:volumes|single).*", text, re.M))
    return float(
        re.search(r'^walbd_cluster_volumes\{.*health="unavailable".*\} (\S+)', text, re.M)[1]
    )


with Cluster(journal="8M", store="512M", controller='metrics_listen = "127.0.0.1:19900"') as c:
    c.create("v", "16M", "--count", 1)
    volume = c.status()["volumes"][0]["name"]
    Client(c, volume).fill().close()
    time.sleep(1)
    c.kill("node1", "node2")
    for name in ("node1", "node2"):
        os.unlink(c.path(name, "store0.img"))
    assert c.start("node1", "node2")
    time.sleep(3)
    assert read_metrics() == 1
    if not IS_CONTROL:
        watch = c.spawn(
            "etcdctl",
            "--cacert",
            c.path("ca-cert.pem"),
            "--cert",
            c.path("cert.pem"),
            "--key",
            c.path("key.pem"),
            "--endpoints",
            "https://127.0.0.1:18000",
            "watch",
            "--prefix",
            "/walbd/catalog/volumes/",
            stdout=subprocess.PIPE,
        )
        time.sleep(1)
        command = c.spawn(
            WALBD, "--config", c.path("walbd.toml"), "volume", "force-recover", volume, "--yes"
        )
        # The command runs in steps of 0.2 ms, to interrupt it right after its first commit.
        while command.poll() is None and not select.select([watch.stdout], [], [], 0.02)[0]:
            command.send_signal(signal.SIGCONT)
            time.sleep(0.0002)
            command.send_signal(signal.SIGSTOP)
        command.send_signal(signal.SIGINT)
        command.send_signal(signal.SIGCONT)
        assert command.wait() != 0, "force-recover finished before the interruption"
    time.sleep(10)
    c.show()
    assert c.status()["health"] == "unavailable"
    note("attach:", within(5, lambda: c.connect(volume)))
    expect(read_metrics() == 1, "the metrics count the unavailable volume")
finish("the metrics agree with status")
