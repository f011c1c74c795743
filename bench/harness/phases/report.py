"""Combines the records of all machines into Markdown tables."""

import bisect
import itertools
import math
import statistics
from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence

from ..model import Json

Counters = dict[str, float]
BUSY_FIELDS = ("user", "nice", "system", "irq", "softirq")
TAIL_SHARE = 0.1


def get_percentile(values: Iterable[float], share: float) -> float:
    ordered = sorted(values)
    return ordered[max(0, math.ceil(share * len(ordered)) - 1)]


def format_spread(values: Sequence[float], number_format: str = ".1f") -> list[str]:
    return [format(get_percentile(values, share), number_format) for share in (0.5, 0.9, 1)]


def format_table(title: str, header: Sequence[str], rows: Iterable[Sequence[str]]) -> str:
    lines = [header, ["---", *["--:"] * (len(header) - 1)], *rows]
    return f"### {title}\n\n" + "".join(f"| {' | '.join(line)} |\n" for line in lines)


def compute_increase(machine: Json, start_time: float, end_time: float) -> Counters:
    """Returns the increase of each counter over the samples that enclose the interval."""
    samples = machine["samples"]
    times = [sample["time"] for sample in samples]
    first = samples[max(0, bisect.bisect_right(times, start_time) - 1)]
    last = samples[min(len(samples) - 1, bisect.bisect_left(times, end_time))]
    return defaultdict(float, {name: value - first.get(name, 0) for name, value in last.items()})


def sum_increases(machines: Sequence[Json], start_time: float, end_time: float) -> Counters:
    total: Counters = defaultdict(float)
    for machine in machines:
        for name, value in compute_increase(machine, start_time, end_time).items():
            total[name] += value
    return total


def format_ratio(numerator: float, denominator: float, number_format: str) -> str:
    return format(numerator / denominator, number_format) if denominator else ""


USAGE_HEADER = ("Server, user", "Server, system", "Load generator", "Kernel and other processes",
                "Idle for the disk", "Idle", "Steal", "Retransmitted segments",
                "Journal write, ms", "Throttled")


def format_usage(machines: Sequence[Json], start_time: float, end_time: float) -> list[str]:
    """The first seven cells are shares of the machines' CPU time."""
    used = sum_increases(machines, start_time, end_time)
    busy_seconds = sum(used[name] for name in BUSY_FIELDS)
    process_seconds = [used["server_user"], used["server_system"],
                       used["client_user"] + used["client_system"]]
    parts = [*process_seconds, max(0, busy_seconds - sum(process_seconds)), used["iowait"],
             used["idle"], used["steal"]]
    return [*(format_ratio(part, sum(parts), ".0%") for part in parts),
            format_ratio(used["retransmitted_segments"], used["sent_segments"], ".2%"),
            format_ratio(1000 * used["journal_write_seconds"], used["journal_write_count"], ".2f"),
            format_ratio(used["throttle_seconds"], used["time"], ".0%")]


def compute_fixed_work_intervals(steps: Sequence[Json]) -> tuple[int, list[list[float]]]:
    """Returns the slowest host's writes in a step, and each host's interval for that many."""
    write_count = min(sum(window["writes"] for window in step["windows"]) for step in steps)
    intervals = []
    for step in steps:
        totals = list(itertools.accumulate(window["writes"] for window in step["windows"]))
        seconds = (bisect.bisect_left(totals, write_count) + 1) * step["window_ms"] / 1000
        intervals.append([step["start_time"], step["start_time"] + seconds])
    return write_count, intervals


def list_steps(hosts: Sequence[Json]) -> list[Sequence[Json]]:
    """Returns the hosts' reports of each step."""
    return list(zip(*(host["load"]["steps"] for host in hosts)))


def list_phases(hosts: Sequence[Json]) -> Iterator[tuple[str, list[list[float]]]]:
    """Yields the name of each phase that has a fixed amount of work, and each host's interval."""
    for name in ("attach", "prefill"):
        yield name, [host["load"][name] for host in hosts]
    for steps in list_steps(hosts):
        if steps[0]["rate"] == 0:
            write_count, intervals = compute_fixed_work_intervals(steps)
            yield f"{write_count:,} writes a host, closed loop", intervals
    yield "read-back", [host["load"]["read-back"] for host in hosts]


def format_phases(hosts: Sequence[Json], nodes: Sequence[Json]) -> Iterator[str]:
    time_rows, usage_rows, tail_rows = [], [], []
    for name, intervals in list_phases(hosts):
        durations = [end - start for start, end in intervals]
        time_rows.append([name, *format_spread(durations)])
        start_time = statistics.median(start for start, _ in intervals)
        end_time = start_time + get_percentile(durations, 1 - TAIL_SHARE)
        usage_rows += [[f"{name}: {role}", *format_usage(machines, start_time, end_time)]
                       for role, machines in (("hosts", hosts), ("nodes", nodes))]
        ordered = [hosts[index] for index in sorted(range(len(hosts)), key=durations.__getitem__)]
        groups = (("first half", ordered[:(len(hosts) + 1) // 2]),
                  ("last 10%", ordered[-math.ceil(TAIL_SHARE * len(hosts)):]))
        median_end_time = start_time + statistics.median(durations)
        for label, group in groups:
            calibration_ms = 1000 * statistics.mean(host["calibration_seconds"] for host in group)
            tail_rows.append([f"{name}: {label}", f"{calibration_ms:.0f}",
                              *format_usage(group, start_time, median_end_time)[:-2]])
    yield format_table("Seconds until the hosts had finished", ("Phase", "Half", "90%", "Last"),
                       time_rows)
    yield format_table("Use of the machines until 90% had finished", ("Phase", *USAGE_HEADER),
                       usage_rows)
    yield format_table("The first and the last hosts, until half had finished",
                       ("Phase", "Calibration, ms", *USAGE_HEADER[:-2]), tail_rows)


def format_steps(hosts: Sequence[Json], nodes: Sequence[Json]) -> Iterator[str]:
    latency_rows, usage_rows = [], []
    for steps in list_steps(hosts):
        name = f"{steps[0]['rate'] * len(hosts):,.0f}" if steps[0]["rate"] else "closed loop"
        start_time = statistics.median(step["start_time"] for step in steps)
        end_time = start_time + steps[0]["duration_seconds"]
        write_rate = sum(step["writes"]["per_second"] for step in steps)
        latencies = [step["writes"]["latency_ms"] for step in steps]
        server_microseconds = []
        for role, machines in (("hosts", hosts), ("nodes", nodes)):
            usage_rows.append([f"{name}: {role}", *format_usage(machines, start_time, end_time)])
            used = sum_increases(machines, start_time + 1, end_time - 1)
            server_microseconds.append(format_ratio(
                1e6 * (used["server_user"] + used["server_system"]),
                write_rate * used["time"] / len(machines), ".0f"))
        latency_rows.append([
            name, f"{write_rate:,.0f}",
            f"{sum(step['reads']['per_second'] for step in steps):,.0f}",
            *(" / ".join(format_spread([latency[key] for latency in latencies]))
              for key in ("p50", "p99")),
            f"{max(step['longest_stall_ms'] for step in steps):.0f}", *server_microseconds,
            str(sum(step["start_time"] > start_time + 1 for step in steps))])
    yield format_table(
        "Requests. A latency is that of the median, the 90% and the worst host",
        ("Offered requests/s", "Writes/s", "Reads/s", "Write p50, ms", "Write p99, ms",
         "Longest stall, ms", "Gateway µs a write", "All nodes' µs a write", "Late hosts"),
        latency_rows)
    yield format_table("Use of the machines in each step", ("Step", *USAGE_HEADER), usage_rows)


def format_report(records: Sequence[Json]) -> str:
    hosts = [record for record in records if "load" in record]
    nodes = [record for record in records if "load" not in record and "error" not in record]
    errors = [record["error"] for record in records if "error" in record]
    reports = [report for host in hosts
               for report in (*host["load"]["steps"], host["load"]["last_report"])]
    totals = ", ".join(f"{name} {sum(report[name] for report in reports):,}" for name in (
        "verified_block_count", "unverified_block_count", "mismatch_count", "reconnect_count"))
    summary = f"{len(nodes)} nodes, {len(hosts)} hosts, {len(errors)} failed hosts; {totals}\n"
    tables = [*format_phases(hosts, nodes), *format_steps(hosts, nodes)] if hosts else []
    return "\n".join([summary, *(f"- {error}\n" for error in errors), *tables])
