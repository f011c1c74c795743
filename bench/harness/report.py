"""The JSON, the Markdown table and the summary of a set of results."""

import json
import statistics
from collections.abc import Sequence
from dataclasses import asdict

from .model import Json, Measurement, RowResult, Target


def format_number(value: float) -> str:
    return f"{value:,.0f}" if value >= 100 else f"{value:.3g}"


def format_short_number(value: float) -> str:
    return f"{value / 1000:.0f}k" if value >= 10_000 else format_number(value)


def list_values(measurements: Sequence[Measurement], metric: str) -> list[float]:
    return [measurement.metrics[metric] for measurement in measurements
            if metric in measurement.metrics]


def list_problems(measurements: Sequence[Measurement]) -> list[str]:
    """Returns the reasons for which any of `measurements` does not count."""
    problems = {name for measurement in measurements
                for name in measurement.list_failed_conditions()}
    return sorted(problems | {"error" for measurement in measurements if measurement.error})


def format_bound(target: Target) -> str:
    if target.minimum is not None:
        return f"≥ {format_number(target.minimum)}"
    return "" if target.maximum is None else f"≤ {format_number(target.maximum)}"


def format_cell(measurements: Sequence[Measurement], target: Target, is_judged: bool) -> str:
    values = list_values(measurements, target.metric)
    if not values:
        return ""
    median = statistics.median(values)
    text = format_number(median)
    if len(values) > 1:
        text += f" ({format_number(min(values))} to {format_number(max(values))})"
    if list_problems(measurements):
        return f"{text} invalid"
    if is_judged and target.has_bound():
        return f"{text} {'met' if target.is_met(median) else '**missed**'}"
    return text


def format_markdown(results: Sequence[RowResult], labels: Sequence[str], machine: Json) -> str:
    lines = [
        "# Benchmark results", "",
        f"{machine['cpu']}, {machine['core_count']} cores, Linux {machine['kernel']}, "
        f"load average {machine['load_average']:.1f} at the start. tmpfs is not durable. "
        "Cells hold the median and, with several runs, the range.", "",
        "| Row | Medium | Journal, volumes (MiB) | Metric | Target | " + " | ".join(labels) + " |",
        "|---|---|---|---|--:|" + "--:|" * len(labels)]
    notes = []
    for result in results:
        row = result.row
        heading = [f"`{row.name}`: {row.title}", machine["file_systems"][row.topology.medium],
                   f"{row.topology.journal_mib}, {row.load.volume_count} × {row.load.volume_mib}"]
        for target in row.targets:
            cells = [format_cell(result.measurements.get(label, []), target, label != "ceph")
                     for label in labels]
            lines.append("| " + " | ".join(
                [*heading, f"`{target.metric}`", format_bound(target), *cells]) + " |")
            heading = [""] * len(heading)
        for label, measurements in result.measurements.items():
            for number, measurement in enumerate(measurements, 1):
                if cause := measurement.error or ", ".join(measurement.list_failed_conditions()):
                    notes.append(f"- `{row.name}`, {label}, run {number}: "
                                 + " ".join(cause.split()))
    if notes:
        lines += ["", "## Runs that do not count", "", *notes]
    return "\n".join(lines) + "\n"


def format_json(results: Sequence[RowResult], settings: Json) -> str:
    rows = {result.row.name: {
        "title": result.row.title,
        "load": asdict(result.row.load),
        "topology": asdict(result.row.topology),
        "targets": [asdict(target) for target in result.row.targets],
        "runs": {label: [asdict(measurement) for measurement in measurements]
                 for label, measurements in result.measurements.items()}} for result in results}
    return json.dumps({**settings, "rows": rows}, default=str) + "\n"


def format_summary_cell(measurements: Sequence[Measurement], target: Target, label: str) -> str:
    values = list_values(measurements, target.metric)
    if not values:
        return "error" if "error" in list_problems(measurements) else "-"
    median = statistics.median(values)
    is_missed = label != "ceph" and not target.is_met(median)
    marker = "?" if list_problems(measurements) else "!" if is_missed else ""
    return format_short_number(median) + marker


def format_summary(results: Sequence[RowResult], labels: Sequence[str]) -> str:
    """Returns one line per row. The more rows there are, the fewer metrics a line holds."""
    lines = [f"Medians of {' / '.join(labels)} (! target missed, ? a run does not count)"]
    for result in results:
        targets = result.row.targets
        if len(results) > 6:
            targets = tuple(target for target in targets if target.has_bound())[:2] or targets[:1]
        lines.append(f"{result.row.name}: " + ", ".join(
            target.metric.replace("_per_second", "/s") + " "
            + "/".join(format_summary_cell(measurements, target, label)
                       for label, measurements in result.measurements.items())
            for target in targets))
    return "\n".join(lines)


def format_headlines(result: RowResult) -> str:
    """Returns, for programs, one line per system with the median of the row's main figure."""
    metric = result.row.targets[0].metric
    lines = []
    for label, measurements in result.measurements.items():
        values = list_values(measurements, metric)
        problems = ",".join(list_problems(measurements)) or "none"
        lines.append(f"headline row={result.row.name} system={label} problems={problems} {metric}="
                     + (f"{statistics.median(values):.3f}" if values else "none"))
    return "\n".join(lines)
