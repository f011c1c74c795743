# The method of each benchmark row

[Benchmarking](../docs/benchmarking.md) has the overview. This file records how `bench/run` of release 0.4 measures, and why.

## The suite

| Command | Effect |
|---|---|
| `bench/run --list` | Lists the rows. Arguments are row names or glob patterns. |
| `bench/run --repeats 3 --walbd old=/path/walbd --walbd new=build/walbd write` | Runs the builds alternately. The load generator is the last build's, or that of `--client`. |
| `bench/run --ceph write 'disk-*'` | Also runs Ceph RBD, alternately, in the rows that apply to it. |
| `bench/run --duration 5 --warmup 2` | Shortens the runs from 15 s and 4 s. Faults keep their durations. |
| `bench/run --full-size disk-write` | Does not shrink the journals and volumes. |
| `bench/run --quick --rate 50000 --during 'perf record -g -p $NODE_PIDS -- sleep 10' hosts-p99` | Profiles one fixed rate of writes, after a single prefill pass. The command starts with the measurement, and also gets `$GATEWAY_PIDS` and `$CLIENT_PIDS`. |
| `bench/run --quick --shrink 6 hosts-p99` | Checks that a row works, with 6 volumes and a 32nd of each size. |

It writes `results.json` (every metric, condition and time series), `results.md` (the table against
the targets) and plots to `build/bench-results` or `--output-directory`, and prints a summary.
The last lines are for programs: `headline row=ROW system=LABEL problems=none METRIC=VALUE` gives each
system's median in the first row. Plots need matplotlib.
The logs of a run that does not count are kept in `logs/` there. The exit code is 0 if every run
counts, whether or not it met its target, 1 if one does not, and 2 if the suite could not start.

Each run gets a new cluster under `--tmpfs-directory` (`/dev/shm`) or `--disk-directory`
(`/var/tmp`). It needs at most 26 GiB in either. The processes and data are removed afterwards, also
after SIGINT, SIGTERM or SIGHUP. tmpfs shows the limit of the software and is not durable. A disk
shows the limit of the device, which the three nodes share. The `loop-*` rows put each store on a loop
device over tmpfs, which runs the code path of a real device, and need root.

### The fleet load

In a real cluster, a node's 200 replicas belong to VMs on 200 hosts, so a connection seldom has two
requests to batch. The first row, `hosts-p99`, has that shape:

- three nodes with one device each and default settings;
- 200 volumes of 32 MiB, each with its own encrypted connection to every node
  (`dev up --gateways 4 --encrypt-local --connection-per-volume`, or `threads = 50` in release 0.1);
- an open loop with Poisson arrivals, volume rates by Zipf 0.6, depth at most 8, 4 KiB, 30% reads.

Its result is the highest rate of writes with a write p99 of at most 1 ms. After the prefill, a closed
loop rewrites the whole journal and gives a first upper bound. Six bisections, with probes of a fifth of
`--duration`, narrow the rate to 4.4%; a probe that misses the limit without a backlog gets a second
try. The rate then rises by 4.4% for as long as the probes pass. It must hold for the full duration, or it is lowered to 95%, 85%, 70%, 50% and 25%. If
none holds, the result is 0. `steps` in `results.json` lists every measurement.

### One node

On one machine the nodes, the gateways and the client compete for cores, which those of a fleet do not.
The row `node-p99` therefore pins one unchanged node to `--node-cores` cores (6). `walbd bench --only-node`
runs on `--client-cores` others, and acts as the writer of 200 volumes toward that node, in the real protocol
over 200 encrypted connections. It sends what one node of the fleet load receives: every write, a third of the
reads, as many confirmation requests, and the commit marks. Unlike a gateway, it defers no third copy.

The result is the highest rate at which the node's acknowledgements have a p99.5 of at most 1 ms, because
a write waits for two nodes. The search is the same as above, but bisects only down to a sixth of the closed loop's rate. The other two nodes are idle and the controller is
stopped, so the row checks no quorum: read it beside `hosts-p99`. `replicas_current` only means that the store
answered, and `replicas_identical` does not apply.

```sh
bench/run node-p99 node-closed
taskset -c 0-7 bench/run --quick --duration 3 --warmup 1 --node-cores 3 node-closed   # for tuning
```

### When a run counts

| Condition | Check |
|---|---|
| `reads_verified` | Every block was prefilled, and every read, including a final read of all blocks, matched. |
| `journal_wrapped` | Every journal wrapped ten times before the measurement. The prefill repeats until it has, and the warm-up then replaces its sequential writes with the row's own. `journal_wraps_during` gives the wraps in the measurement. |
| `replicas_current` | `walbd status`, sampled every second of the measurement, always reported `ok`. A fault row checks `replicas_current_before` and `recovered_under_load` instead. |
| `replicas_identical` | `walbd volume verify` passed for every volume afterwards. |
| `all_processes_counted` | CPU time, user and system, was read for the nodes, gateways, controller and etcd. The client's is recorded separately. |
| `connection_per_volume` | In the `hosts` and `processes` rows, a store had at least one connection for each volume. |
| `machine_idle` | In the same rows, other processes and the hypervisor (steal time) took at most one core. |
| `rate_sustained` | At a fixed rate of the fleet load, less than 1% of the requests were left unsent. |

CPU figures include `kernel_cores`: the machine's busy time that belongs to no process, such as loop
devices' workers and interrupts on idle cores. It is divided among the servers in proportion to their own
time. It is left out if other processes used more than one core (`other_cores`).

Checksums and syncs cannot be turned off, and the servers run with default settings except for the
sizes, thread counts and flusher counts that a row names. A row at a fixed rate measures latency from the intended
send time, and repeats the load on `nbdkit null` as `floor_*`.

Ten wraps of the default 2 GiB journal take minutes on a disk. Most rows therefore divide the sizes
of both the journal and the volumes, which keeps the ratio that decides how many writes the flusher
can merge or skip. `results.md` gives each row's sizes. The `hosts`, `processes` and `write` rows,
`depth-1`, `vhost-one-volume`, `read`, `sequential`, `restart` and the fault rows always use the default journal.

### Rows

The default load is 4 KiB uniform random writes to 8 volumes at depth 32, on tmpfs, with one device a node.
rows.py has the parameters and targets.

| Row | Measures |
|---|---|
| `hosts-p99`, `hosts-25k` | The fleet load: its highest rate, and the cores of nodes and gateways at 25,000 writes/s. Both give device bytes per replica byte. |
| `hosts-closed`, `hosts-closed-8k`, `hosts-closed-16k` | The same cluster with writes only, at depth 1: the rate, node CPU per replica write, and gateway CPU per write. |
| `node-p99`, `node-closed`, `node-closed-16k`, `node-sequential` | One node: its highest rate under the fleet load, and its rate and CPU per write in closed loops. |
| `loop-node-closed`, `disk-node-closed` | `node-closed` on a loop device and on a disk, beside fio's rate on one such device. The target is that of `loop-hosts-closed`. |
| `loop-node-latency`, `disk-node-latency` | One node's `p99_over_device_ms` under its share of the fleet load. |
| `processes-closed`, `processes-closed-16k` | That closed loop from 200 gateway processes. |
| `loop-hosts-p99`, `loop-hosts-closed`, `disk-hosts-p99`, `disk-hosts-closed` | The first two rows on loop devices and on a disk, beside fio's rate for the same I/O mix. The closed loop's target is 90% of that rate, or the tmpfs target if that is lower. `p99_over_device_ms` is the write p99 at 60% of such a target, minus that of fio's synchronous writes beside the mix. |
| `write`, `write-fio` | The rate of deep queues, writes per server core, device bytes per replica byte, and peak node memory over its budget. `write-fio` uses fio's `nbd` engine as the client. |
| `write-1-gateway-thread`, `one-volume`, `depth-1`, `zipf`, `read`, `sequential`, `sequential-4-devices`, `sequential-read` | Variations of it. `zipf` is compared with a uniform run on the same cluster. |
| `write-tls`, `depth-1-tls` | `write` and `depth-1` with the connections between the gateway and the stores encrypted. |
| `vhost-one-volume`, `vhost-depth-1` | `one-volume` and `depth-1` through vhost-user. The second is compared with an NBD run on the same volume. |
| `depth-16`, `append`, `sub-block`, `hot-block`, `bursts` | The traffic shapes of databases. |
| `lone-host` | The CPU time a write of a gateway that has one volume, and so sleeps between requests. |
| `gateway-restart` | The longest stall and the clients' reconnects when a gateway restarts in place. An earlier release is stopped and started. |
| `tail-kill`, `tail-pause`, `tail-cut-off`, and each with `-peak` | The fleet load's longest stall during one node's failure, beside a control without it. They run at 90,000 writes/s or `--rate`, or in a closed loop. |
| `tail-slow-10`, `-30`, `-60`, `tail-slow-disk`, `tail-delay`, `tail-loss`, `tail-slow-in-turn` | Its write p99 and p99.9 with a node that runs a share of every 20 ms, has a disk of 200 operations/s, receives its packets 20 ms late, or loses 2% of its packets, and with each node slow for 5 s in turn. `tail-slow-peak` compares closed-loop rates. |
| `tail-overload-writes`, `-reads`, `tail-brief-pause-node`, `-gateway` | The completed rate when twice the peak is offered, and the p99 from 3 s after a pause of 0.3 s at 80% of the peak, with even traffic. |
| `tail-bulk-*`, `tail-delete`, `tail-discard` | A volume at 500 requests/s, alone and beside four bulk writers or readers, or while another volume's 640 MiB are deleted or discarded on a disk. |
| `snapshot-hosts` | The fleet load on 200 volumes of 64 MiB, before and after a snapshot of each. A step ends when a tenth of its writes are expected to be second overwrites. The rates are of a closed loop. The p99 at 17,500 writes/s is compared with the control's at 25,000. |
| `snapshot-commands` | The slowest of five `snapshot create` for a 100 GiB volume with one block in each extent, under 2,000 requests/s. The space and the incremental export of 100,000 random writes, to that volume and to a full one of 2 GiB. |
| `snapshot-reads`, `snapshot-delete` | Random reads before and after 256 snapshots. A volume under 2,000 requests/s while the middle one of its snapshots is deleted. |
| `clone-commands` | The time of `volume clone` for a 100 GiB volume with one block in each extent, and for 1,000 clones of 512 MiB. A clone's space after 100,000 random writes, rollbacks of 1,000 and 100,000 blocks, and a flatten. |
| `clone-readers`, `clone-hosts` | A quiet volume while 200 clones read 100 random blocks a second each from an image of 1 GiB on its nodes. The fleet load on 200 fresh clones of 512 MiB, against full volumes. |
| `sweep` | p99 at 10% to 90% of the peak rate. It plots `sweep.png`. |
| `disk-write`, `disk-large`, `disk-depth-1` | The disk rows. The last two are compared with fio on the same device: synchronous 128 KiB appends plus as many bytes of random 4 KiB writes, and three parallel synchronous writers. |
| `overload` | The worst 100 ms window over the median while the flusher is the bottleneck. It sets `flusher_count = 1`, because on a shared device the default flusher slows the journal writes and never falls behind. It plots the rate and the journal's occupancy. |
| `restart` | A killed node's time to ready, over a sequential read of as many bytes as its journal had unflushed. `flusher_count = 1` lets the journal fill to the 60% at which the throttle holds it. The journal does not wrap. |
| `kill`, `pause`, `slow` | The longest stall of any volume before, during and after a node's fault at peak load, and the time from its return to three current replicas. `slow` lets the node run 2 ms in every 20. They plot the rate and the journal's occupancy. |
| `repair-replay`, `repair-resync`, `repair-drain`, `repair-scrub` | The fleet load's write p99 during that work, over the same load without it. The rate is 90,000 writes/s, or `--rate`. The outage before the replay covers a quarter of the journal, and the pause before the resync lasts 30 s. |
| `repair-quorum-two`, `repair-quorum-all` | A second node is killed 0.3 s after the first has returned with 200 outdated volumes. The outage is the longest write latency of the volumes that lose their quorum. `copy_seconds` is the same copy from one peer without load. |
| `limits` | The machine: the device, `nbdkit null`, and the unit costs of [the roofline](roofline.md). |

`tail-node-faults` runs all faults of one node on one cluster, and `tail-brief-pauses` both pauses. An open-loop tail row counts only if its control completes
90% of the rate with a p99 of at most 15 ms (`control_sustained`). `tail-slow-disk` and `tail-brief-pause-*` lower their rate until it does.

The rows with a node's fault, and `tail-bulk-write-link`, run in a network namespace of their own, so they need root. They use `nft`, `tc` and a TUN device.
`tail-slow-disk` needs the `blkio` controller of cgroup version 1.
On eight cores, add `--quick --rate 14000`.

Ceph runs three BlueStore OSDs on files over loopback, with fio's `rbd` engine as the client. Its
reads are not checked, and its stall is fio's longest latency.

## Separate machines

`bench/phases` shows where the time goes in a deployed cluster. Start `record` on every node and host, with the same
`--start-time` in the near future and synchronized clocks. On a host, add the options of `walbd bench` after `--`. That host then attaches and
prefills its volumes, runs the fleet load at each of `--rates`, and reads everything back. A step takes `--step-seconds` plus 10 s.

```sh
bench/phases record --output node.json.gz --start-time "$START" --seconds 180 --metrics-url http://127.0.0.1:9740/metrics
bench/phases record --output host.json.gz --start-time "$START" --seconds 180 --rates 500 2000 0 -- --prefill --read-back --uri URI...
bench/phases report */*.json.gz
```

The report has the times at which half, 90% and all of the hosts finished each phase, the use of the machines' CPU time until then, a
comparison of the first and the last hosts, and each step's rate and latency. [The journal](where-the-time-goes.md) has the results.
