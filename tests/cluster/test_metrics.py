"""The metrics, alert rules and dashboard, against a real Prometheus."""

import json
import re
import socket
import subprocess
import urllib.parse
import urllib.request
from pathlib import Path

import pytest

from harness.cluster import BLOCK_SIZE, NODES
from harness.etcd import run_etcdctl
from harness.processes import TIMEOUT_SECONDS, run_command, start_child, stop_child
from harness.volume import connect

REPOSITORY = Path(__file__).parents[2]
ALERT_RULES = REPOSITORY / "packaging/monitoring/alerts.yml"
ALERT_TESTS = Path(__file__).with_name("alerts_test.yml")
DASHBOARD = REPOSITORY / "packaging/monitoring/dashboard.json"
PROCESSES = (*NODES, "gateway0", "controller0")
# Above the ports of `dev up`.
FIRST_METRICS_PORT_INDEX = 12
METRIC_PATTERN = r"\b(?:walbd|process)_\w+"


def get_metrics_address(cluster, name):
    index = (*PROCESSES, "prometheus").index(name)
    return f"127.0.0.1:{cluster.base_port + FIRST_METRICS_PORT_INDEX + index}"


def fetch_text(cluster, name, path="metrics"):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    url = f"http://{get_metrics_address(cluster, name)}/{path}"
    with opener.open(url, timeout=TIMEOUT_SECONDS) as response:
        return response.read().decode()


def run_query(cluster, expression):
    path = "api/v1/query?" + urllib.parse.urlencode({"query": expression})
    return json.loads(fetch_text(cluster, "prometheus", path))["data"]["result"]


def wait_for_series(cluster, expression):
    return cluster.wait_until(lambda: run_query(cluster, expression), f"{expression} has a value")


def enable_metrics(cluster):
    cluster.configure()
    for name in PROCESSES:
        with cluster.edit_config(name) as config:
            section = config.setdefault(name.rstrip("0123456789"), {})
            section["metrics_listen"] = get_metrics_address(cluster, name)
    with cluster.edit_config("gateway0") as config:
        config["gateway"]["metrics_per_volume"] = True


@pytest.fixture
def cluster(new_cluster):
    enable_metrics(new_cluster)
    new_cluster.start_all()
    return new_cluster


@pytest.fixture
def prometheus(cluster, directory):
    targets = [get_metrics_address(cluster, name) for name in PROCESSES]
    config_path = directory / "prometheus.yml"
    config_path.write_text(json.dumps({
        "global": {"scrape_interval": "1s", "evaluation_interval": "1s"},
        "rule_files": [str(ALERT_RULES)],
        "scrape_configs": [{"job_name": "walbd", "static_configs": [{"targets": targets}]}]}))
    server = start_child([
        "prometheus", f"--config.file={config_path}", f"--storage.tsdb.path={directory / 'tsdb'}",
        f"--web.listen-address={get_metrics_address(cluster, 'prometheus')}", "--log.level=warn"])

    def is_ready():
        assert server.poll() is None, "Prometheus exited"
        try:
            return fetch_text(cluster, "prometheus", "-/ready")
        except OSError:
            return False

    try:
        cluster.wait_until(is_ready, "Prometheus is ready")
        yield
    finally:
        stop_child(server)


def test_each_alert_is_valid_and_has_a_test_and_a_runbook():
    run_command("promtool", "check", "rules", ALERT_RULES)
    run_command("promtool", "test", "rules", ALERT_TESTS)
    alerts = set(re.findall(r"alert: (\w+)", ALERT_RULES.read_text()))
    assert alerts == set(re.findall(r"alertname: (\w+)", ALERT_TESTS.read_text()))
    runbooks = (REPOSITORY / "docs/operations.md").read_text()
    assert alerts == set(re.findall(r"^### (Walbd\w+)", runbooks, re.MULTILINE))


def test_exported_metrics_are_well_formed_and_documented(cluster, volume):
    with connect(volume.get_uri()):
        cluster.wait_until(lambda: "walbd_cluster_" in fetch_text(cluster, "controller0"),
                           "the controller has surveyed the cluster")
        pages = [fetch_text(cluster, name) for name in PROCESSES]
    exported = set()
    exported_labels = {}
    for page in pages:
        subprocess.run(["promtool", "check", "metrics"], input=page, text=True, check=True)
        exported.update(re.findall(f"^# TYPE ({METRIC_PATTERN})", page, re.MULTILINE))
        for name, labels in re.findall(r"^(\w+?)(?:_sum)?{(.*)}", page, re.MULTILINE):
            exported_labels[name] = set(re.findall(r'(\w+)="', labels)) - {"process"}
    manual_page = (REPOSITORY / "docs/metrics.md").read_text()
    assert exported == set(re.findall(f"`({METRIC_PATTERN})`", manual_page))
    for metric in json.loads(run_command(cluster.executable, "reference").stdout)["metrics"]:
        assert exported_labels[metric["name"]] == set(metric["labels"].split()), metric["name"]
    alert_metrics = re.findall(METRIC_PATTERN, ALERT_RULES.read_text())
    assert {name.removesuffix("_bucket") for name in alert_metrics} <= exported


@pytest.mark.sanitize
@pytest.mark.threads
def test_prometheus_counts_requests_and_sees_a_failed_node(cluster, volume, prometheus):
    with connect(volume.get_uri()) as client:
        for index in range(100):
            client.pwrite(b"x" * 2 * BLOCK_SIZE, index * 2 * BLOCK_SIZE)
        for index in range(30):
            client.pread(BLOCK_SIZE, index * BLOCK_SIZE)
        wait_for_series(
            cluster, 'walbd_volume_requests_total{volume="volume0", operation="read"} == 30')
    # The totals outlive the session.
    for expression in (
            "walbd_gateway_volumes == 0",
            'walbd_gateway_request_duration_seconds_count{operation="write"} == 100',
            'walbd_gateway_request_duration_seconds_bucket{operation="read", le="+Inf"} == 30',
            f'walbd_gateway_request_bytes_total{{operation="write"}} == {200 * BLOCK_SIZE}',
            f"sum(walbd_store_appended_bytes_total) == {600 * BLOCK_SIZE}",
            "sum(walbd_store_read_duration_seconds_count) >= 30",
            'walbd_cluster_volumes{health="ok"} == 1'):
        wait_for_series(cluster, expression)

    load = volume.start_load()
    wait_for_series(cluster, 'sum(walbd_store_replicas{state="following"}) == 3')
    load.wait_for_writes(100 * BLOCK_SIZE)
    cluster.kill("node1")
    for expression in ("walbd_gateway_replica_lag_entries > 1000",
                       'walbd_store_journal_used_bytes{cause="retained"} > 0',
                       'walbd_cluster_replicas{condition="unreachable"} == 1',
                       'ALERTS{alertname="WalbdVolumeDegraded"}',
                       'ALERTS{alertname="WalbdProcessDown"}'):
        wait_for_series(cluster, expression)

    for panel in json.loads(DASHBOARD.read_text())["panels"]:
        for target in panel.get("targets", []):
            expression = target["expr"].replace("$process", ".+").replace("$__rate_interval", "1m")
            wait_for_series(cluster, expression)


def test_server_whose_metrics_address_is_taken_exits_with_the_cause(new_cluster):
    enable_metrics(new_cluster)
    address = get_metrics_address(new_cluster, "gateway0")
    with socket.create_server(("127.0.0.1", int(address.rpartition(":")[2]))):
        result = new_cluster.run("gateway", "--config", new_cluster.get_config_path("gateway0"),
                                 check=False)
    assert result.returncode == 1
    assert f"metrics_listen address {address}: it is in use" in result.stderr


def test_controller_exports_the_alarm_of_a_full_etcd(new_cluster):
    enable_metrics(new_cluster)
    with (new_cluster.directory / "etcd0" / "etcd.yml").open("a") as file:
        file.write(f"quota-backend-bytes: {2 << 20}\n")
    new_cluster.start_all()
    assert re.search(r"^walbd_etcd_alarms\S* 0$", fetch_text(new_cluster, "controller0"), re.M)
    new_cluster.wait_until(lambda: "space exceeded" in run_etcdctl(
        new_cluster, "", "put", "/filler", "x" * 100_000).stderr, "etcd raises its alarm")
    new_cluster.wait_until(
        lambda: re.search(r"^walbd_etcd_alarms\S* 1$", fetch_text(new_cluster, "controller0"),
                          re.M), "the controller exports the alarm")
