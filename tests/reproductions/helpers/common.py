"""Helpers on top of harness.py: confined gateways, metrics and memory figures."""
import glob
import urllib.request
from harness import *


def confine_gateway(cluster, name="gateway0", *options):
    """Replaces the certificate of `dev up` with one from `cluster issue`, before the first
    start."""
    config = open(cluster.path(name, "walbd.toml")).read()
    shutil.rmtree(cluster.path(name))
    for path in glob.glob(cluster.dir + "/**/certificates.txt", recursive=True):
        os.unlink(path)
    cluster.cli(
        "cluster",
        "issue",
        "gateway",
        f"{name}=127.0.0.1",
        "--dir",
        cluster.dir,
        "--offline",
        *options,
        check=True,
    )
    open(cluster.path(name, "walbd.toml"), "w").write(config)


def enable_metrics(cluster):
    for index, name in enumerate(cluster.nodes + ["gateway0"]):
        if "metrics_listen" not in open(cluster.path(name, "walbd.toml")).read():
            cluster.edit(
                name,
                r"(\[node\]|\[gateway\])",
                rf'\1\nmetrics_listen = "127.0.0.1:{19000 + index}"',
            )


def get_metrics(cluster, name):
    address = re.search(
        r'metrics_listen = "([^"]*)', open(cluster.path(name, "walbd.toml")).read()
    )[1]
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    return opener.open(f"http://{address}/metrics", timeout=20).read().decode()


def get_events(cluster, name):
    pattern = r'walbd_events_total\{[^}]*event="([^"]*)"[^}]*\} (\S+)'
    return {
        event: int(float(count)) for event, count in re.findall(pattern, get_metrics(cluster, name))
    }


def get_memory_mib(cluster, name, field="VmRSS"):
    return (
        int(re.search(field + r":\s*(\d+)", open(f"/proc/{cluster.pid(name)}/status").read())[1])
        // 1024
    )


def limit_link_rate(rate, burst="1m"):
    """Limits the loopback interface of the private network namespace."""
    run(*f"tc qdisc add dev lo root tbf rate {rate} burst {burst} latency 20ms".split(), check=True)


def run_bench(cluster, volume_names, *options):
    """Returns the JSON report of `walbd bench`."""
    common_options = "--overwrite --json --quiet --warmup 0 --threads 1 --poll-us 0".split()
    return json.loads(
        cluster.cli("bench", *volume_names, *common_options, *options, check=True).stdout
    )
