"""WalbdRequestsStalled cannot fire at Prometheus's default scrape interval of one minute.

Steps: give `promtool test rules` a counter of slow requests that rises for 20 minutes, with one
sample a minute (every 15 s with --control).
Expected: the alert fires.
Actual: its range of one minute never holds the two samples that a rate needs.
"""
from harness import *

rules_path = os.path.join(os.path.dirname(__file__), "../../../packaging/monitoring/alerts.yml")
# Prometheus 2 includes both ends of a range, so the evaluation must not coincide with a sample.
test = {
    "rule_files": [os.path.abspath(rules_path)],
    "evaluation_interval": "50s",
    "tests": [
        {
            "interval": "15s" if IS_CONTROL else "1m",
            "input_series": [
                {"series": 'walbd_events_total{event="gateway.slow_request"}', "values": "0+6x80"}
            ],
            "promql_expr_test": [
                {
                    "expr": 'count(ALERTS{alertname="WalbdRequestsStalled",alertstate="firing"})',
                    "eval_time": "15m",
                    "exp_samples": [{"labels": "{}", "value": 1}],
                }
            ],
        }
    ],
}
with tempfile.NamedTemporaryFile("w") as file:
    json.dump(test, file)
    file.flush()
    result = run("promtool", "test", "rules", file.name)
assert result.returncode == 0 or "got: nil" in result.text, result.text
expect(result.returncode == 0, "the alert fires")
finish("alert at the default interval")
