"""The rows in which one node, on cores of its own, gets its share of the fleet load."""

import os
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import replace

from .cluster import start_cluster
from .load_generator import start_load
from .many_hosts import (SteppedLoad, add_rate_over_target, is_overloaded, measure_device_limits,
                         measure_partial_load, meets_latency_limit, search_rate)
from .model import MIB, BenchmarkError, Context, Measurement, Row
from .processes import Command, restrict_cores
from .steady_state import compute_prefill_passes

LATENCY_METRIC = "write_p99.5_ms"  # A write waits for two nodes.
MAX_DEFAULT_CLIENT_CORES = 12
# The closed loop has depth 8, and is about three times the result. Far below the result the node's
# threads sleep, so their latency does not fall with the rate.
SEARCH_RANGE = 6
# On loopback the sender pays for waking the receiver, so the load generator never sleeps.
CLIENT_POLL_US = 1_000_000


def divide_cores(context: Context) -> tuple[list[int], list[int], list[int]]:
    """Returns the cores of the node, of the load generator, and of all other processes."""
    cores = sorted(os.sched_getaffinity(0))
    node_cores, free_cores = cores[:context.node_core_count], cores[context.node_core_count:]
    client_core_count = context.client_core_count or min(len(free_cores), MAX_DEFAULT_CLIENT_CORES)
    if not 0 < client_core_count <= len(free_cores):
        raise BenchmarkError(f"--node-cores {context.node_core_count} leaves {len(free_cores)} of "
                             f"{len(cores)} cores, too few for the load generator")
    return node_cores, free_cores[:client_core_count], free_cores[client_core_count:] or free_cores


@contextmanager
def start_node_load(context: Context, row: Row,
                    fill_options: Command = ()) -> Iterator[SteppedLoad]:
    """`fill_options` replace the prefill."""
    node_cores, client_cores, other_cores = divide_cores(context)
    load = replace(row.load, threads=len(client_cores))
    with restrict_cores(other_cores), start_cluster(context, row.topology, node_cores) as cluster:
        options = ["--config", cluster.config_path, "--only-node", cluster.node_names[0],
                   "--create", load.volume_count, "--size", load.volume_mib * MIB, "--keep",
                   "--read-back", "--poll-us", CLIENT_POLL_US,
                   *(fill_options
                     or ["--prefill-passes", compute_prefill_passes(context, cluster, load)])]
        with start_load(context, load, options, has_steps=True, cores=client_cores) as generator:
            generator.wait_for_stage("idle")
            yield SteppedLoad(context, cluster, load, generator)


def search_node_rate(context: Context, load: SteppedLoad, peak_rate: float,
                     measure: Callable[[float], Measurement]) -> Measurement:
    if context.write_rate:
        result = measure(context.write_rate)
        result.conditions["rate_sustained"] = not is_overloaded(result)
    else:
        result = search_rate(peak_rate, load.probe, measure, LATENCY_METRIC, SEARCH_RANGE)
    load.finish(result)
    result.metrics["writes_per_second_at_1_ms"] = (
        result.metrics["writes_per_second"] if meets_latency_limit(result, LATENCY_METRIC) else 0)
    return result


def measure_rate_at_latency_limit(context: Context, row: Row) -> Measurement:
    with start_node_load(context, row) as load:
        return search_node_rate(context, load, load.replace_journal_contents(), load.measure)


def measure_closed_loop(context: Context, row: Row) -> Measurement:
    limits = measure_device_limits(context, row, device_count=1)
    with start_node_load(context, row) as load:
        load.replace_journal_contents()
        result = load.measure(0)
        load.finish(result)
    add_rate_over_target(result, limits)
    return result


def measure_latency_against_device(context: Context, row: Row) -> Measurement:
    limits = measure_device_limits(context, row, device_count=1)
    with start_node_load(context, row) as load:
        load.replace_journal_contents()
        result = measure_partial_load(load, limits)
        result.conditions["rate_sustained"] = not is_overloaded(result)
        load.finish(result)
    result.metrics |= limits
    return result
