"""On disks that a cgroup throttles, a brief pause leaves an overload that does not end.

Steps: a blkio cgroup limits three disks to 10,000 reads/s each. 32 volumes are read at 15,000
reads/s in total. The gateway is paused for 0.3 s (not with --control).
Expected: the cluster serves the offered rate again.
Actual: it serves about 13,000 reads/s until the load ends.
"""
from pathlib import Path
from common import *

READ_RATE = 15000
DISK_READ_LIMIT = 10000
CGROUP_ROOT = "/sys/fs/cgroup/blkio"


def pause_gateway(cluster):
    cluster.signal(signal.SIGSTOP, "gateway0")
    time.sleep(0.3)
    cluster.signal(signal.SIGCONT, "gateway0")


with Cluster(start=False, journal="64M", node="scrub_bytes_per_second = 0") as cluster:
    cgroup = Path(tempfile.mkdtemp(prefix="walbd-", dir=CGROUP_ROOT))
    cluster.undo.append(lambda: wait_for(lambda: run("rmdir", cgroup).returncode == 0, 30))
    device_numbers = {}
    for name in cluster.nodes:
        run("truncate", "--size=4G", cluster.path(name, "disk"), check=True)
        device = cluster.loop(cluster.path(name, "disk"))
        device_numbers[name] = os.stat(device).st_rdev
        cluster.edit(name, r"path = .*\nsize = .*", f'path = "{device}"')
    cluster.up()
    cluster.create("volume", "16M", "--count", 32)
    volume_names = [f"volume-{index}" for index in range(32)]
    run_bench(cluster, volume_names, "--prefill", "--duration", 0.1, "--depth", 1)
    time.sleep(3)
    for name, number in device_numbers.items():
        (cgroup / "cgroup.procs").write_text(str(cluster.pid(name)))
        rule = f"{os.major(number)}:{os.minor(number)} {DISK_READ_LIMIT}"
        (cgroup / "blkio.throttle.read_iops_device").write_text(rule)
    if not IS_CONTROL:
        threading.Timer(3, pause_gateway, [cluster]).start()
    options = f"--rate {READ_RATE} --read-percent 100 --no-verify --duration 15"
    windows = run_bench(cluster, volume_names, *options.split())["windows"]
    final_rate = sum(window["reads"] for window in windows[100:150]) / 5
    expect(
        final_rate > 0.95 * READ_RATE, f"the last 5 s serve {final_rate:.0f} of {READ_RATE} reads/s"
    )
finish("read overload")
