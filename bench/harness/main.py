"""The command line of bench/run, and the loop over rows, repeats and systems."""

import argparse
import fnmatch
import hashlib
import importlib.util
import os
import shutil
import time
from pathlib import Path

from . import ceph, report
from .machine import BUILD_DIRECTORY, create_scratch_directory, describe_machine, save_logs
from .model import BenchmarkError, Context, Json, Measurement, Row, RowResult, Scenario
from .processes import run_program
from .rows import ROWS

SHRINK_SIZE_DIVISOR = 32


def build_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description="Benchmarks walbd on a local cluster.")
    add = parser.add_argument
    add("rows", nargs="*", metavar="ROW", help="names or glob patterns (default: every row)")
    add("--list", action="store_true", help="list the rows and exit")
    add("--walbd", action="append", metavar="[LABEL=]PATH",
        help="server binary; repeat it to compare builds alternately (default: build/walbd)")
    add("--client", type=Path, metavar="PATH",
        help="binary of the load generator (default: the last --walbd)")
    add("--ceph", action="store_true", help="also run Ceph RBD, in the rows that apply to it")
    add("--repeats", type=int, default=1, help="runs per row and system (default: 1)")
    add("--duration", type=float, default=15, help="measured seconds per run (default: 15)")
    add("--warmup", type=float, default=4, help="seconds of load before that (default: 4)")
    add("--full-size", action="store_true",
        help="do not shrink journals and volumes; a disk row then takes minutes")
    add("--quick", action="store_true", help="prefill once; such a run does not count")
    add("--shrink", type=int, metavar="N",
        help="use at most N volumes and a 32nd of each size; such a run does not count")
    add("--rate", type=float, metavar="WRITES",
        help="fixed writes/s for the rows *-p99, hosts-25k and repair-*, instead of their own")
    add("--node-cores", type=int, default=6, metavar="N",
        help="cores of the node in the rows *node-* (default: 6)")
    add("--client-cores", type=int, metavar="N",
        help="cores and threads of their load generator (default: the others, at most 12)")
    add("--during", metavar="COMMAND",
        help="shell command, such as perf, to start with each measurement; it gets $NODE_PIDS, "
             "$GATEWAY_PIDS and $CLIENT_PIDS")
    add("--tmpfs-directory", type=Path, default=Path("/dev/shm"), help="default: /dev/shm")
    add("--disk-directory", type=Path, default=Path("/var/tmp"), help="default: /var/tmp")
    add("--output-directory", type=Path, default=BUILD_DIRECTORY / "bench-results",
        help="default: build/bench-results")
    add("--base-port", type=int, help="first of 300 loopback ports (default: free ports)")
    return parser


def select_rows(patterns: list[str]) -> list[Row]:
    selected = {}
    for pattern in patterns or ["*"]:
        matches = {row.name: row for row in ROWS if fnmatch.fnmatchcase(row.name, pattern)}
        if not matches:
            raise BenchmarkError(f"no row matches '{pattern}'; --list shows the rows")
        selected.update(matches)
    return list(selected.values())


def resize_row(arguments: argparse.Namespace, row: Row) -> Row:
    if arguments.shrink:
        return row.shrink(SHRINK_SIZE_DIVISOR, arguments.shrink)
    return row if arguments.full_size else row.shrink(row.size_divisor)


def parse_binaries(values: list[str] | None) -> dict[str, Path]:
    binaries = {}
    for value in values or [f"walbd={BUILD_DIRECTORY / 'walbd'}"]:
        label, _, path = value.partition("=")
        if label in binaries or label == "ceph":
            raise BenchmarkError(f"--walbd {value}: the label '{label}' is already in use")
        binaries[label] = Path(path or label).resolve()
    return binaries


def check_requirements(arguments: argparse.Namespace, binaries: list[Path]) -> None:
    if arguments.repeats < 1 or not arguments.duration >= 1 or not arguments.warmup >= 0:
        raise BenchmarkError("--repeats and --duration must be at least 1, --warmup at least 0")
    if any(value is not None and not value >= 1 for value in (
            arguments.rate, arguments.shrink, arguments.node_cores, arguments.client_cores)):
        raise BenchmarkError("--rate, --shrink, --node-cores and --client-cores must be at least 1")
    for binary in binaries:
        if not (binary.is_file() and os.access(binary, os.X_OK)):
            raise BenchmarkError(f"{binary} is not an executable; scripts/build.sh builds walbd")
    programs = ("etcd", "fio", "nbdkit", *(ceph.PROGRAMS if arguments.ceph else ()))
    missing = [program for program in programs if not shutil.which(program)]
    if missing:
        raise BenchmarkError(f"missing {', '.join(missing)}; run scripts/install-dependencies.sh "
                             + ("ceph" if arguments.ceph else "bench"))


def run_scenario(arguments: argparse.Namespace, scenario: Scenario, row: Row, server_binary: Path,
                 log_directory: Path) -> Measurement:
    """Runs in new scratch directories, and keeps the logs of a run that does not count."""
    with (create_scratch_directory(arguments.tmpfs_directory) as tmpfs_directory,
          create_scratch_directory(arguments.disk_directory) as disk_directory):
        context = Context(server_binary, arguments.client,
                          {"tmpfs": tmpfs_directory, "loop": tmpfs_directory,
                           "disk": disk_directory},
                          arguments.duration, arguments.warmup, arguments.base_port,
                          arguments.quick, arguments.rate, arguments.during,
                          arguments.node_cores, arguments.client_cores)
        try:
            measurement = scenario(context, row)
        except (BenchmarkError, OSError) as error:
            measurement = Measurement(error=str(error))
        if arguments.shrink:
            measurement.conditions["defined_size"] = False
        if report.list_problems([measurement]):
            save_logs(context.directories[row.topology.medium], log_directory)
    return measurement


def run_row(arguments: argparse.Namespace, binaries: dict[str, Path], result: RowResult) -> None:
    row = result.row
    systems = [(label, row.scenario, binary) for label, binary in binaries.items()]
    if arguments.ceph and row.ceph_scenario:
        systems.append(("ceph", row.ceph_scenario, arguments.client))
    for number in range(1, arguments.repeats + 1):
        for index, (label, scenario, binary) in enumerate(systems):
            print(f"{row.name}, {label}, run {number}: ", end="", flush=True)
            start_time = time.monotonic()
            log_directory = arguments.output_directory / "logs" / f"{row.name}-{index}-{number}"
            measurement = run_scenario(arguments, scenario, row, binary, log_directory)
            result.measurements.setdefault(label, []).append(measurement)
            parts = [f"{target.metric} {report.format_number(measurement.metrics[target.metric])}"
                     for target in row.targets if target.metric in measurement.metrics]
            parts += [f"FAILED {name}" for name in measurement.list_failed_conditions()]
            print(measurement.error or ", ".join(parts),
                  f"[{time.monotonic() - start_time:.0f} s]", flush=True)


def write_results(results: list[RowResult], labels: list[str], settings: Json,
                  output_directory: Path) -> None:
    (output_directory / "results.json").write_text(report.format_json(results, settings))
    (output_directory / "results.md").write_text(
        report.format_markdown(results, labels, settings["machine"]), encoding="utf-8")
    if importlib.util.find_spec("matplotlib"):
        from .plots import write_plots
        write_plots(results, settings["machine"]["file_systems"], output_directory)
    else:
        print("No plots were written: matplotlib is missing")
    print(f"\nResults are in {output_directory}\n{report.format_summary(results, labels)}")
    if results:
        print(report.format_headlines(results[0]))


def run_suite(arguments: argparse.Namespace) -> int:
    rows = select_rows(arguments.rows)
    if arguments.list:
        for row in rows:
            print(f"{row.name:<22} {row.topology.medium:<6} {row.title}")
        return 0
    binaries = parse_binaries(arguments.walbd)
    arguments.client = (arguments.client or list(binaries.values())[-1]).resolve()
    check_requirements(arguments, [*binaries.values(), arguments.client])
    settings = {
        "arguments": vars(arguments),
        "binary_sha256": {label: hashlib.sha256(binary.read_bytes()).hexdigest()
                          for label, binary in binaries.items()},
        "machine": describe_machine({"tmpfs": arguments.tmpfs_directory,
                                     "disk": arguments.disk_directory})}
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    results = [RowResult(resize_row(arguments, row)) for row in rows]
    try:
        for result in results:
            run_row(arguments, binaries, result)
    finally:
        write_results([result for result in results if result.measurements],
                      [*binaries, *(["ceph"] if arguments.ceph else [])], settings,
                      arguments.output_directory)
    return int(any(report.list_problems(measurements) for result in results
                   for measurements in result.measurements.values()))


def main() -> int:
    """Returns 0 if every run counts, whether or not it met its targets."""
    arguments = build_parser().parse_args()
    return run_program("bench/run", lambda: run_suite(arguments))
