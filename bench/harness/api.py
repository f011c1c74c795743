"""Measures the REST API of a local cluster, and what it costs the latency of writes."""

import argparse
import asyncio
import itertools
import json
import random
import shutil
import ssl
import time
from collections.abc import Iterator
from pathlib import Path
from urllib.parse import urlsplit

from .model import GIB, BenchmarkError, Json
from .processes import run_command, run_program

CONNECTION_COUNT = 64
READ_COUNT = 2000
RUN_COUNT = 3
WRITE_RATE = 5000
WRITE_SECONDS = 4

Request = tuple[str, str, Json | None]  # The method, the path and the body.


class ApiBenchmark:
    def __init__(self, binary: Path, directory: Path, volume_count: int) -> None:
        self.command = [binary, "--config", directory / "walbd.toml"]
        self.url = urlsplit(run_command([*self.command, "api", "url"]).strip())
        self.context = ssl.create_default_context(cafile=directory / "ca-cert.pem")
        self.context.load_cert_chain(directory / "provisioner/cert.pem",
                                     directory / "provisioner/key.pem")
        self.volume_count = volume_count
        self.creations: Iterator[Request] = (
            ("PUT", f"/volumes/vm-{index}", {"size_bytes": GIB, "labels": {"tenant": str(index)}})
            for index in itertools.count())
        self.reads: Iterator[Request] = (
            ("GET", f"/volumes/vm-{random.randrange(volume_count)}", None)
            for _ in itertools.count())

    async def send_requests(self, requests: Iterator[Request], connection_count: int,
                            rate: float = float("inf")) -> Json:
        """Checks each response. Returns the rate and the latencies."""
        latencies: list[float] = []
        numbered_requests = enumerate(requests)
        start_time = time.monotonic()

        async def run_connection() -> None:
            reader, writer = await asyncio.open_connection(self.url.hostname, self.url.port,
                                                           ssl=self.context)
            for index, (method, path, body) in numbered_requests:
                await asyncio.sleep(start_time + index / rate - time.monotonic())
                text = json.dumps(body) if body else ""
                send_time = time.monotonic()
                writer.write(f"{method} /v1{path} HTTP/1.1\r\nHost: {self.url.netloc}\r\n"
                             f"Content-Length: {len(text)}\r\n\r\n{text}".encode())
                header = await reader.readuntil(b"\r\n\r\n")
                result = json.loads(await reader.readexactly(
                    int(header.partition(b"Content-Length:")[2].split()[0])))
                latencies.append(time.monotonic() - send_time)
                if "error" in result or not path.endswith(result.get("name", "")):
                    raise BenchmarkError(f"{method} {path}: {result}")
            writer.close()

        await asyncio.gather(*(run_connection() for _ in range(connection_count)))
        latencies.sort()
        return {"per_second": round(len(latencies) / (time.monotonic() - start_time)),
                **{f"p{percent}_ms": round(1000 * latencies[len(latencies) * percent // 100], 2)
                   for percent in (50, 99)}}

    async def measure_writes(self, requests: Iterator[Request], rate: int) -> Json:
        """Sends `rate` requests a second beside a write load."""
        writes = asyncio.create_task(asyncio.to_thread(run_command, [
            *self.command, "bench", *(f"vm-{index}" for index in range(20)), "--overwrite",
            "--span=64M", "--rate", WRITE_RATE, "--warmup=1", "--duration", WRITE_SECONDS,
            "--threads=1", "--quiet", "--json"]))
        result = {}
        if rate > 0:
            result = await self.send_requests(
                itertools.takewhile(lambda _: not writes.done(), requests), CONNECTION_COUNT, rate)
        latency_ms = json.loads(await writes)["writes"]["latency_ms"]
        return result | {f"write_{name}_ms": latency_ms[name] for name in ("p50", "p99", "p99.9")}

    async def run(self) -> None:
        print("create", await self.send_requests(
            itertools.islice(self.creations, self.volume_count), CONNECTION_COUNT), flush=True)
        for _ in range(RUN_COUNT):
            for name, requests, count, connection_count in [
                    ("read", self.reads, READ_COUNT, 1),
                    ("create alone", self.creations, 50, 1),
                    ("create", self.creations, 2000, CONNECTION_COUNT),
                    ("page", itertools.repeat(("GET", "/volumes", None)), 20, 1),
                    ("search", itertools.repeat(("GET", "/volumes?label=tenant=7", None)), 2, 1),
                    ("status", itertools.repeat(("GET", "/status", None)), 1, 1)]:
                print(name, await self.send_requests(itertools.islice(requests, count),
                                                     connection_count), flush=True)
        for _ in range(RUN_COUNT):
            for name, requests, rate in [("nothing", self.reads, 0), ("reads", self.reads, 1000),
                                         ("creations", self.creations, 100),
                                         ("creations", self.creations, 1000)]:
                print(f"writes beside {name}", await self.measure_writes(requests, rate),
                      flush=True)


def run_benchmark() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="new, and on tmpfs or XFS; it is removed")
    parser.add_argument("--walbd", type=Path, default=Path(__file__).parents[2] / "build/walbd")
    parser.add_argument("--nodes", type=int, default=60)
    parser.add_argument("--volumes", type=int, default=40000)
    arguments = parser.parse_args()
    arguments.directory.mkdir()
    try:
        run_command([arguments.walbd, "dev", "up", "--dir", arguments.directory, "--nodes",
                     arguments.nodes, "--journal-size=32M", "--store-size=8T"])
        try:
            asyncio.run(ApiBenchmark(arguments.walbd, arguments.directory, arguments.volumes).run())
        finally:
            run_command([arguments.walbd, "dev", "down", "--dir", arguments.directory])
    finally:
        shutil.rmtree(arguments.directory)
    return 0


def main() -> int:
    return run_program("bench/api", run_benchmark)
