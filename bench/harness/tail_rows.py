"""The rows that compare a latency's tail with a control's. Sizes are those of --full-size."""

from collections.abc import Sequence
from dataclasses import dataclass, replace
from functools import partial

from . import databases, impairments, neighbors, tails
from .cluster import NODE_NAMES
from .impairments import IMPAIRED_NODE, Impairment, run_in_private_network
from .model import Load, Row, Scenario, Target, Topology

QUIET_LOAD = Load(volume_count=1, volume_mib=32, depth=8, read_percent=30, rate=500, threads=1)
TAILS = (Target("write_p99_ms"), Target("control_p99_ms"), Target("write_p99.9_ms"),
         Target("control_p99.9_ms"))
TWICE_THE_CONTROL = (Target("p99_over_control", maximum=2), *TAILS)
STALL = (Target("stall_over_control_ms", maximum=20), Target("longest_stall_ms"),
         Target("control_stall_ms"), Target("rate_over_control"), *TAILS)
LINK_BITS_PER_SECOND = 10**9
DATABASE_LOAD = Load(volume_count=8, volume_mib=512, depth=256)
DATABASE_TARGETS = (Target("log_write_p99_ms", maximum=20),
                    Target("separate_log_write_p99_ms", maximum=20), Target("log_write_p99.9_ms"),
                    Target("page_write_p99_ms"), Target("page_write_mib_per_second"))


@dataclass(frozen=True)
class Case:
    """A row without its cluster. The first target is its main figure."""

    name: str
    title: str
    comparison: tails.Comparison
    targets: tuple[Target, ...] = TWICE_THE_CONTROL


def list_node_fault_cases() -> list[Case]:
    def compare(impairment: Impairment, is_at_peak: bool = False) -> tails.Comparison:
        return partial(tails.compare_impairment, impairment, rate=0 if is_at_peak else None)

    def slow_down(percent: int) -> Impairment:
        return partial(impairments.slow_down_nodes, percent / 100, [IMPAIRED_NODE])

    failures: tuple[tuple[str, str, Impairment], ...] = (
        ("pause", "paused", partial(impairments.pause_process, IMPAIRED_NODE)),
        ("cut-off", "cut off", partial(impairments.drop_packets, 100)),
        ("kill", "killed", impairments.kill_node))
    return [
        *(Case(f"slow-{percent}", f"One node at {percent}% of its speed",
               compare(slow_down(percent))) for percent in (60, 30, 10)),
        Case("delay", "One node behind 20 ms of delay",
             compare(partial(impairments.delay_packets, 0.02))),
        Case("loss", "One node that loses 2% of its packets",
             compare(partial(impairments.drop_packets, 2))),
        Case("slow-in-turn", "Each node in turn at 10% of its speed for 5 s",
             partial(compare(partial(impairments.slow_down_nodes, 0.1, NODE_NAMES)),
                     min_seconds=2 * impairments.TURN_SECONDS + 1),
             (Target("write_p99_ms", maximum=100), *TAILS[1:])),
        *(Case(name + suffix, f"One node {description}{title_suffix}",
               compare(impairment, is_at_peak=bool(suffix)), STALL)
          for suffix, title_suffix in (("", ""), ("-peak", " at the peak rate"))
          for name, description, impairment in failures),
        Case("slow-peak", "One node at 30% of its speed, at the peak rate",
             compare(slow_down(30), is_at_peak=True),
             (Target("rate_over_control", minimum=0.8), *TAILS))]


def combine_cases(name: str, title: str, cases: Sequence[Case]) -> Case:
    """The cases share one cluster and their controls, which saves most of their time."""
    return Case(name, title,
                partial(tails.compare_all, {case.name: case.comparison for case in cases}),
                tuple(replace(target, metric=f"{case.name}/{target.metric}")
                      for case in cases for target in case.targets[:3]))


def build_fault_rows(load: Load, topology: Topology) -> list[Row]:
    def build_row(case: Case, row_load: Load = load, row_topology: Topology = topology,
                  has_private_network: bool = False) -> Row:
        scenario: Scenario = partial(tails.measure_comparison, case.comparison)
        if has_private_network:
            scenario = partial(run_in_private_network, scenario)
        return Row(f"tail-{case.name}", case.title, scenario, case.targets, row_load, row_topology)

    def build_overload_case(name: str) -> Case:
        return Case(f"overload-{name}", f"{name.capitalize()} offered at twice the peak",
                    tails.compare_overload,
                    (Target("rate_over_peak", minimum=0.9), Target("peak_requests_per_second")))

    node_faults = list_node_fault_cases()
    node_faults.append(combine_cases("node-faults", "All faults of one node", node_faults))
    slow_disk = Case("slow-disk", "One node with a disk of 200 operations/s",
                     partial(tails.compare_slow_disk, 200),
                     (*TWICE_THE_CONTROL, Target("control_writes_per_second")))
    pauses = [Case(f"brief-pause-{role}", f"3 s after a {role}'s 0.3 s pause at 80% load",
                   partial(tails.compare_brief_pause, f"{role}0"),
                   (TWICE_THE_CONTROL[0], Target("load_over_peak"), *TAILS))
              for role in ("node", "gateway")]
    pauses.append(combine_cases("brief-pauses", "Both brief pauses", pauses))
    return [
        *(build_row(case, has_private_network=True) for case in node_faults),
        build_row(slow_disk, row_topology=replace(topology, medium="loop")),
        *(build_row(build_overload_case(name), replace(load, read_percent=read_percent))
          for name, read_percent in (("writes", 0), ("reads", 100))),
        # A closed loop measures the capacity for even traffic. At 80% of that rate, the busiest
        # volume of uneven traffic would exceed its queue depth even without a pause.
        *(build_row(case, replace(load, volume_zipf=0)) for case in pauses)]


def build_neighbor_rows() -> list[Row]:
    shared = Topology(is_encrypted=True)
    own = replace(shared, has_connection_per_volume=True)
    disk = replace(shared, medium="disk")

    def build_bulk_row(name: str, title: str, topology: Topology, read_percent: float = 0,
                       link_bits_per_second: int | None = None) -> Row:
        scenario = partial(neighbors.measure_beside_bulk, read_percent,
                           link_bits_per_second=link_bits_per_second)
        return Row(f"tail-bulk-{name}", f"A quiet volume beside four bulk {title}",
                   partial(run_in_private_network, scenario) if link_bits_per_second else scenario,
                   (Target("p99_over_control", maximum=3), *TAILS, Target("bulk_mib_per_second")),
                   QUIET_LOAD, topology)

    return [
        build_bulk_row("write", "writers on its connections", shared),
        build_bulk_row("write-own", "writers with their own connections", own),
        build_bulk_row("read", "readers on its connections", shared, 100),
        build_bulk_row("read-own", "readers with their own connections", own, 100),
        build_bulk_row("write-disk", "writers on a disk", disk),
        build_bulk_row("write-link", "writers on a link of 1 Gbit/s", shared, 0,
                       LINK_BITS_PER_SECOND),
        *(Row(f"tail-{name}", f"A quiet volume during another's {name}",
              partial(neighbors.measure_beside_removal, name == "discard"),
              (*TWICE_THE_CONTROL, Target("seconds")), QUIET_LOAD, disk)
          for name in ("delete", "discard")),
        *(Row(f"tail-databases{suffix}", "Eight databases' logs beside their checkpoints",
              databases.measure_logs_beside_checkpoints, DATABASE_TARGETS, DATABASE_LOAD,
              replace(own, medium=medium, gateway_count=2))
          for suffix, medium in (("", "tmpfs"), ("-loop", "loop"), ("-disk", "disk")))]
