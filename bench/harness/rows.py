"""The rows of the suite. Sizes are those of --full-size."""

from dataclasses import replace
from functools import partial

from . import (ceph, clones, faults, full_node, gateway_restart, many_hosts, repairs, scenarios,
               single_node, snapshots, tail_rows, thin_volumes)
from .model import KIB, MIB, Load, Row, Target, Topology

DISK = Topology(medium="disk")
ENCRYPTED = Topology(is_encrypted=True)
ONE_VOLUME = Load(volume_count=1, volume_mib=2048, depth=1)
SEQUENTIAL = Load(pattern="sequential", block_size=MIB, depth=8)
RATE_AND_LATENCY = (Target("writes_per_second"), Target("write_p99_ms"),
                    Target("writes_per_core"))
LATENCY_AND_FLOOR = (Target("write_p99_ms"), Target("floor_write_p99_ms"),
                     Target("writes_per_second"), Target("server_cores"))
STALLS = (Target("longest_stall_ms", maximum=20), Target("before_stall_ms"),
          Target("fault_stall_ms"), Target("return_stall_ms"), Target("fault_writes_per_second"))

HOSTS = Topology(gateway_count=4, is_encrypted=True, has_connection_per_volume=True)
GATEWAY_PROCESSES = Topology(gateway_count=200, is_encrypted=True)
FLEET_LOAD = Load(volume_count=200, volume_mib=32, depth=8, read_percent=30, volume_zipf=0.6)
CLOSED_LOOP = Load(volume_count=200, volume_mib=32, depth=1)
OPEN_LOOP_LATENCY = (Target("write_p99_ms", maximum=many_hosts.P99_LIMIT_MS),
                     Target("write_p99.9_ms", maximum=3), Target("floor_write_p99_ms"))
CPU_PER_WRITE = (Target("node_us_per_replica_write"), Target("gateway_us_per_write"))

REPAIR_HOSTS = replace(HOSTS, journal_mib=1024)
FOUR_NODES = replace(REPAIR_HOSTS, node_count=4,
                     settings=(("controller", "rebalance_delay_seconds", 3600),))
RESYNCED_VOLUMES = Load(volume_count=200, volume_mib=88)
REPAIR_LATENCY = (Target("p99_over_control", maximum=2), Target("write_p99_ms"),
                  Target("control_p99_ms"), Target("write_p99.9_ms"), Target("control_p99.9_ms"))

SINGLE_NODE = Topology(gateway_count=0, is_encrypted=True)
# A node serves a third of the fleet load's reads: 10 for every 70 writes.
NODE_LOAD = replace(FLEET_LOAD, read_percent=12.5)
FULL_NODE_LOAD = replace(NODE_LOAD, volume_mib=100 * 1024)


def build_node_row(name: str, title: str, load: Load = CLOSED_LOOP) -> Row:
    return Row(name, title, single_node.measure_closed_loop,
               (Target("node_us_per_replica_write", maximum=13 if load == CLOSED_LOOP else None),
                Target("writes_per_second"), Target("server_cores"), Target("client_cores"),
                Target("device_bytes_per_replica_byte")),
               load, SINGLE_NODE, size_divisor=1)


def build_closed_loop_row(name: str, title: str, minimum_rate: float | None, block_kib: int,
                          topology: Topology) -> Row:
    return Row(name, title, many_hosts.measure_closed_loop,
               (Target("writes_per_second", minimum=minimum_rate), *CPU_PER_WRITE),
               replace(CLOSED_LOOP, block_size=block_kib * KIB), topology, size_divisor=1)


def build_device_rows(medium: str) -> tuple[Row, ...]:
    topology, node_topology = replace(HOSTS, medium=medium), replace(SINGLE_NODE, medium=medium)
    return (
        Row(f"{medium}-node-closed", "One node with 200 hosts in a closed loop",
            single_node.measure_closed_loop,
            (Target("writes_per_second"), Target("device_writes_per_second"),
             Target("rate_over_target", minimum=1), Target("node_us_per_replica_write"),
             Target("server_cores"), Target("device_bytes_per_replica_byte")),
            CLOSED_LOOP, node_topology, size_divisor=1),
        Row(f"{medium}-node-latency", "One node's share of the fleet load, at 60% of the target",
            single_node.measure_latency_against_device,
            (Target("p99_over_device_ms", maximum=1), Target("write_p99_ms"),
             Target("device_p99_ms"), Target("writes_per_second"),
             Target("node_us_per_replica_write")), NODE_LOAD, node_topology, size_divisor=1),
        Row(f"{medium}-hosts-p99", "Fleet load: the highest rate at a p99 of 1 ms",
            many_hosts.measure_rate_at_latency_limit,
            (Target("writes_per_second_at_1_ms"), Target("write_p99_ms"), Target("write_p99.9_ms"),
             Target("device_writes_per_second"), Target("p99_over_device_ms", maximum=1),
             Target("device_bytes_per_replica_byte", maximum=2.2)),
            FLEET_LOAD, topology, size_divisor=1),
        Row(f"{medium}-hosts-closed", "200 hosts in a closed loop", many_hosts.measure_closed_loop,
            (Target("writes_per_second"), Target("device_writes_per_second"),
             Target("rate_over_target", minimum=1), *CPU_PER_WRITE),
            CLOSED_LOOP, topology, size_divisor=1))


ROWS = (
    Row("hosts-p99", "Fleet load: the highest rate at a p99 of 1 ms",
        many_hosts.measure_rate_at_latency_limit,
        (Target("writes_per_second_at_1_ms", minimum=150_000), *OPEN_LOOP_LATENCY,
         Target("node_and_gateway_cores"), Target("device_bytes_per_replica_byte", maximum=2.2),
         Target("journal_wraps_before")), FLEET_LOAD, HOSTS, size_divisor=1),
    Row("hosts-closed", "200 hosts in a closed loop", many_hosts.measure_closed_loop,
        (Target("writes_per_second", minimum=many_hosts.CLOSED_LOOP_TARGET),
         Target("node_us_per_replica_write", maximum=13),
         Target("gateway_us_per_write", maximum=30), Target("write_p99_ms")),
        CLOSED_LOOP, HOSTS, size_divisor=1),
    build_closed_loop_row("hosts-closed-8k", "The same with 8 KiB writes", None, 8, HOSTS),
    build_closed_loop_row("hosts-closed-16k", "The same with 16 KiB writes", 120_000, 16, HOSTS),
    Row("hosts-25k", "Fleet load at 25,000 writes/s",
        partial(many_hosts.measure_fixed_rate, 25_000),
        (Target("node_and_gateway_cores", maximum=5), *OPEN_LOOP_LATENCY,
         Target("device_bytes_per_replica_byte", maximum=2.2)), FLEET_LOAD, HOSTS, size_divisor=1),
    build_closed_loop_row("processes-closed", "200 gateway processes in a closed loop", 120_000, 4,
                          GATEWAY_PROCESSES),
    build_closed_loop_row("processes-closed-16k", "The same with 16 KiB writes", 86_000, 16,
                          GATEWAY_PROCESSES),
    Row("node-p99", "One node's share of the fleet load: the highest rate at a p99.5 of 1 ms",
        single_node.measure_rate_at_latency_limit,
        (Target("writes_per_second_at_1_ms", minimum=150_000), Target("write_p50_ms"),
         Target(single_node.LATENCY_METRIC, maximum=many_hosts.P99_LIMIT_MS),
         Target("write_p99.9_ms"), Target("node_us_per_replica_write"), Target("server_cores"),
         Target("client_cores"), Target("device_bytes_per_replica_byte", maximum=2.2)),
        NODE_LOAD, SINGLE_NODE, size_divisor=1),
    build_node_row("node-closed", "One node with 200 hosts in a closed loop"),
    build_node_row("node-closed-16k", "The same with 16 KiB writes",
                   replace(CLOSED_LOOP, block_size=16 * KIB)),
    build_node_row("node-sequential", "One node with 1 MiB sequential writes", SEQUENTIAL),
    Row("full-node-p99", "node-p99 with 200 full volumes of 100 GiB",
        full_node.measure_rate_at_latency_limit,
        (Target("writes_per_second_at_1_ms"), Target("rate_over_small", minimum=0.9),
         Target(single_node.LATENCY_METRIC, maximum=many_hosts.P99_LIMIT_MS),
         Target("write_p99.9_ms"), Target("device_bytes_per_replica_byte", maximum=2.2),
         Target("node_memory_gib"), Target("memory_over_budget", maximum=1)),
        FULL_NODE_LOAD, SINGLE_NODE, size_divisor=1),
    Row("full-node-sustained", "The same at 150,000 writes/s, with the worst minute's figures",
        full_node.measure_sustained_rate,
        (Target("writes_per_second"),
         Target(single_node.LATENCY_METRIC, maximum=many_hosts.P99_LIMIT_MS),
         Target("longest_stall_ms", maximum=50), Target("resident_gib"),
         Target("memory_over_budget", maximum=1)), FULL_NODE_LOAD, SINGLE_NODE, size_divisor=1),
    Row("full-node-closed", "The same in a closed loop", full_node.measure_closed_loop,
        (Target("writes_per_second"), Target("rate_over_small", minimum=0.9),
         Target("node_us_per_replica_write"), Target("small_node_us_per_replica_write"),
         Target("device_bytes_per_replica_byte", maximum=2.2), Target("device_reads_per_read"),
         Target("node_memory_gib")), FULL_NODE_LOAD, SINGLE_NODE, size_divisor=1),
    Row("full-node-restart", "The same node, killed and started", full_node.measure_restarts,
        (Target("restart_seconds", maximum=2), Target("full_journal_restart_seconds", maximum=2),
         Target("unflushed_gib"), Target("device_reads_per_cold_read", maximum=2)),
        FULL_NODE_LOAD, SINGLE_NODE, size_divisor=1),
    *(Row(name, "One node with random first writes to 16 thin volumes",
          thin_volumes.measure_first_writes,
          (Target("flushed_blocks_per_second"), Target("device_writes_per_second"),
           Target("rate_over_device", minimum=0.9), Target("node_memory_gib")),
          Load(16, 100 * 1024, depth=16), replace(SINGLE_NODE, medium=medium), size_divisor=1)
      for name, medium in (("thin-node", "tmpfs"), ("disk-thin-node", "disk"))),
    *build_device_rows("loop"),
    *build_device_rows("disk"),

    Row("write", "Random writes, 8 volumes at depth 32", scenarios.measure_steady_load,
        (Target("writes_per_second", minimum=600_000), *RATE_AND_LATENCY[1:],
         Target("device_bytes_per_replica_byte"), Target("memory_over_budget", maximum=1)),
        ceph_scenario=ceph.measure_steady_load, size_divisor=1),
    Row("write-tls", "Random writes, encrypted", scenarios.measure_steady_load, RATE_AND_LATENCY,
        topology=ENCRYPTED, size_divisor=1),
    Row("write-1-gateway-thread", "Random writes through one gateway thread",
        scenarios.measure_steady_load, RATE_AND_LATENCY, topology=Topology(gateway_threads=1),
        size_divisor=1),
    Row("write-fio", "Random writes with fio as the client", scenarios.measure_with_fio_client,
        RATE_AND_LATENCY, size_divisor=1),
    Row("one-volume", "One volume at depth 256", scenarios.measure_steady_load, RATE_AND_LATENCY,
        Load(1, 2048, depth=256), ceph_scenario=ceph.measure_steady_load),
    Row("depth-1", "Depth-1 writes", scenarios.measure_steady_load,
        (Target("write_mean_ms", maximum=0.055), Target("floor_write_mean_ms"),
         Target("write_p99_ms"), Target("server_cores")),
        ONE_VOLUME, ceph_scenario=ceph.measure_steady_load, size_divisor=1),
    Row("vhost-one-volume", "One volume at depth 256 through vhost-user",
        scenarios.measure_steady_load,
        (Target("writes_per_second", minimum=250_000), *RATE_AND_LATENCY[1:]),
        Load(1, 2048, depth=256, uses_vhost_user=True), size_divisor=1),
    Row("vhost-one-volume-tls", "The same, encrypted", scenarios.measure_steady_load,
        RATE_AND_LATENCY, Load(1, 2048, depth=256, uses_vhost_user=True), ENCRYPTED,
        size_divisor=1),
    Row("vhost-depth-1", "Depth-1 writes through vhost-user", scenarios.measure_against_nbd,
        (Target("mean_over_nbd", maximum=1), Target("write_mean_ms"), Target("nbd_write_mean_ms"),
         Target("write_p99_ms"), Target("server_cores")),
        Load(1, 2048, depth=1, uses_vhost_user=True)),
    Row("depth-1-tls", "Depth-1 writes, encrypted", scenarios.measure_steady_load,
        (Target("write_mean_ms"), Target("write_p99_ms"), Target("server_cores")),
        ONE_VOLUME, ENCRYPTED),
    Row("zipf", "Zipf 1.1 writes", scenarios.measure_against_uniform,
        (Target("rate_over_uniform", minimum=1), *RATE_AND_LATENCY),
        Load(pattern="zipf"), ceph_scenario=ceph.measure_steady_load),
    Row("read", "Random reads, 16 volumes at depth 128", scenarios.measure_steady_load,
        (Target("reads_per_second", minimum=1_100_000), Target("reads_per_core"),
         Target("read_p99_ms")), Load(16, 256, depth=128, read_percent=100, threads=8),
        ceph_scenario=ceph.measure_steady_load, size_divisor=1),
    Row("sequential", "1 MiB sequential writes", scenarios.measure_steady_load,
        (Target("write_mib_per_second", minimum=3500), Target("server_cores")), SEQUENTIAL,
        ceph_scenario=ceph.measure_steady_load, size_divisor=1),
    Row("sequential-4-devices", "The same with four devices a node", scenarios.measure_steady_load,
        (Target("write_mib_per_second", minimum=3500), Target("server_cores")), SEQUENTIAL,
        Topology(journal_mib=512, stores_per_node=4), size_divisor=1),
    Row("sequential-read", "1 MiB sequential reads", scenarios.measure_steady_load,
        (Target("read_mib_per_second"), Target("server_cores")),
        replace(SEQUENTIAL, read_percent=100)),

    Row("disk-write", "Random writes", scenarios.measure_steady_load,
        (Target("writes_per_second", minimum=26_000), Target("write_p99_ms"),
         Target("device_bytes_per_replica_byte", maximum=2.1)),
        topology=DISK, ceph_scenario=ceph.measure_steady_load, size_divisor=8),
    Row("disk-large", "Random writes, volumes 10 times the journal",
        scenarios.measure_against_device_rate,
        (Target("rate_over_device", minimum=0.9), Target("writes_per_second"),
         Target("device_writes_per_second"), Target("device_bytes_per_replica_byte", maximum=2.1)),
        Load(volume_mib=480), Topology("disk", journal_mib=384), size_divisor=3),
    Row("disk-depth-1", "Depth-1 writes", scenarios.measure_against_device_latency,
        (Target("mean_over_device", maximum=1.3), Target("write_mean_ms"),
         Target("device_mean_ms")),
        ONE_VOLUME, DISK, ceph.measure_steady_load, size_divisor=32),
    Row("overload", "Flusher behind, with one write in flight", scenarios.measure_flusher_overload,
        (Target("worst_window_over_median", minimum=0.8), Target("peak_journal_fill"),
         Target("writes_per_second")),
        Load(volume_mib=480), Topology("disk", journal_mib=384, flusher_count=1), size_divisor=3),
    Row("restart", "Restart with a full journal", faults.measure_restart,
        (Target("restart_over_read", maximum=1.5), Target("restart_seconds"),
         Target("unflushed_gib")),
        Load(volume_mib=256, depth=256), Topology("disk", flusher_count=1), size_divisor=1),

    Row("kill", "Node killed for 5 s", partial(faults.measure_fault, faults.KILL),
        (*STALLS, Target("recovery_seconds")),
        ceph_scenario=partial(ceph.measure_fault, faults.KILL), size_divisor=1),
    Row("pause", "Node paused for 30 s", partial(faults.measure_fault, faults.PAUSE),
        (*STALLS, Target("recovery_seconds", maximum=15)),
        ceph_scenario=partial(ceph.measure_fault, faults.PAUSE), size_divisor=1),
    Row("slow", "Node at a tenth of its speed for 10 s",
        partial(faults.measure_fault, faults.SLOWDOWN), (*STALLS, Target("recovery_seconds")),
        ceph_scenario=partial(ceph.measure_fault, faults.SLOWDOWN), size_divisor=1),

    Row("repair-resync", "Fleet load during the resync after a 30 s pause", repairs.measure_resync,
        (*REPAIR_LATENCY, Target("seconds", maximum=15)), FLEET_LOAD, REPAIR_HOSTS, size_divisor=2),
    Row("repair-replay", "Fleet load during the replay after a restart", repairs.measure_replay,
        (*REPAIR_LATENCY, Target("seconds")), FLEET_LOAD, HOSTS, size_divisor=2),
    Row("repair-drain", "Fleet load during a drain", repairs.measure_drain,
        (*REPAIR_LATENCY, Target("seconds")), FLEET_LOAD, FOUR_NODES, size_divisor=2),
    Row("repair-scrub", "Fleet load during a scrub without a pause", repairs.measure_scrub,
        (*REPAIR_LATENCY, Target("min_background_mib_per_second")), FLEET_LOAD, REPAIR_HOSTS,
        size_divisor=2),
    Row("repair-quorum-two", "Two of 200 resyncing volumes lose their quorum",
        repairs.measure_outage_of_few,
        (Target("outage_seconds", maximum=1), Target("others_max_latency_seconds"),
         Target("resync_seconds")), RESYNCED_VOLUMES, FOUR_NODES),
    Row("repair-quorum-all", "200 resyncing volumes lose their quorum",
        repairs.measure_outage_of_all,
        (Target("outage_over_copy", maximum=1.25), Target("outage_seconds"), Target("copy_seconds"),
         Target("read_stall_seconds", maximum=1)), RESYNCED_VOLUMES, REPAIR_HOSTS),

    *tail_rows.build_fault_rows(FLEET_LOAD, HOSTS),
    *tail_rows.build_neighbor_rows(),
    *snapshots.build_rows(FLEET_LOAD, HOSTS),
    *clones.build_rows(FLEET_LOAD, HOSTS),

    Row("depth-16", "One volume at depth 16, as QEMU's NBD client has",
        scenarios.measure_steady_load, RATE_AND_LATENCY, replace(ONE_VOLUME, depth=16)),
    Row("append", "64 logs at depth 1 that rewrite their tail block", scenarios.measure_steady_load,
        RATE_AND_LATENCY, Load(64, 64, depth=1, pattern="append")),
    Row("sub-block", "Random 512-byte writes", scenarios.measure_steady_load, RATE_AND_LATENCY,
        Load(block_size=512)),
    Row("hot-block", "One block rewritten 2,000 times and read 500 times a second",
        scenarios.measure_steady_load, LATENCY_AND_FLOOR,
        Load(1, 2048, pattern="hot-block", read_percent=20, rate=2500)),
    Row("bursts", "200 volumes at 10 writes/s, four of them bursting",
        scenarios.measure_steady_load, (*RATE_AND_LATENCY, Target("longest_stall_ms")),
        Load(200, 32, rate=2000, burst_volumes=4)),
    Row("lone-host", "A gateway with one volume at 750 writes/s", scenarios.measure_steady_load,
        (Target("gateway_us_per_write", maximum=100), *LATENCY_AND_FLOOR),
        Load(1, 2048, depth=8, rate=750, threads=1), ENCRYPTED),
    Row("gateway-restart", "A planned restart of a gateway with 200 volumes",
        gateway_restart.measure_planned_restart,
        (Target("longest_stall_ms", maximum=100), Target("reconnect_count", maximum=0)),
        replace(FLEET_LOAD, rate=10_000), ENCRYPTED),
    Row("sweep", "Rate against p99, in an open loop", scenarios.measure_rate_sweep,
        (Target("p99_ms_at_50%"), Target("p99_ms_at_90%"), Target("writes_per_second"))),
    Row("limits", "The machine's limits", scenarios.measure_machine_limits,
        (Target("device_writes_per_second"), Target("device_mean_ms"),
         Target("tcp_round_trip_sleeping_us"), Target("tcp_round_trip_polling_us"),
         Target("null_writes_per_second"), Target("null_depth_1_mean_ms")), topology=DISK),
)
