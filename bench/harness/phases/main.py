"""The command line of bench/phases."""

import argparse
import gzip
import json
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from ..model import BenchmarkError, Context, Json, Load
from .client import WARMUP_SECONDS, Schedule, run_schedule
from .report import format_report
from .sampler import sample_machine


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description="Shows where the time goes on separate machines.")
    commands = parser.add_subparsers(dest="command", required=True)
    record = commands.add_parser("record", help="sample this machine, and run a host's load")
    record.add_argument("--output", type=Path, required=True, help="a .json.gz file")
    record.add_argument("--start-time", type=float, required=True, help="Unix time")
    record.add_argument("--seconds", type=float, required=True, help="how long to sample")
    record.add_argument("--metrics-url", help="of this machine's node or gateway")
    record.add_argument("--walbd", type=Path, default=Path("build/walbd"))
    record.add_argument("--prefill-seconds", type=float, default=60)
    record.add_argument("--step-seconds", type=float, default=15)
    record.add_argument("--rates", type=float, nargs="+", default=[0],
                        help="requests/s of one host in each step; 0 is a closed loop")
    record.add_argument("--depth", type=int, default=8)
    record.add_argument("--read-percent", type=int, default=30)
    record.add_argument("bench_options", nargs="*", help="after --, on a host: for walbd bench")
    report = commands.add_parser("report", help="print the tables of all machines' records")
    report.add_argument("records", type=Path, nargs="+")
    return parser.parse_args()


def record_machine(arguments: argparse.Namespace) -> int:
    results: Json = {}
    with ThreadPoolExecutor(1) as executor:
        samples = executor.submit(sample_machine, arguments.start_time + arguments.seconds,
                                  arguments.metrics_url)
        if arguments.bench_options:
            load = Load(depth=arguments.depth, read_percent=arguments.read_percent,
                        volume_zipf=0.6, threads=1)
            schedule = Schedule(arguments.start_time, arguments.prefill_seconds,
                                arguments.step_seconds, arguments.rates)
            context = Context(arguments.walbd, arguments.walbd, {}, arguments.step_seconds,
                              WARMUP_SECONDS, None)
            try:
                results = {"load": run_schedule(context, load, arguments.bench_options, schedule)}
            except BenchmarkError as error:
                results = {"error": str(error)}
    arguments.output.write_bytes(gzip.compress(json.dumps(samples.result() | results).encode()))
    return int("error" in results)


def main() -> int:
    arguments = parse_arguments()
    if arguments.command == "record":
        return record_machine(arguments)
    print(format_report([json.loads(gzip.decompress(path.read_bytes()))
                         for path in arguments.records]))
    return 0
