# The first runs on separate machines

**Problem.** Every timeout and window had been tuned on loopback, and every fault test ran on one
kernel. [scale-out.md](../docs/scale-out.md) has the current figures; this entry has what went wrong.

## Method

A history needs one clock, so each volume's clients run on one machine, and move between a local
gateway and remote ones. Merging the histories of several machines was not built: their clocks agree
within tens of milliseconds, which is ten requests, and would hide most stale reads. The checker takes
addresses and injects no faults, so it runs on any cluster.

## Findings

| Run | Symptom | Cause | Change |
|---|---|---|---|
| A power cut of everything, then one machine destroyed | Two volumes stalled for 87 s, until their clients exited. Their repair stalled too. | A new session waits 10 s for the third replica after a crash. These clients gave up after 1 and 8 s, so each attempt started the wait again, and displaced the maintenance writer. | The replica counts the wait across sessions. The same faults then stalled such clients for 24 s, of which the nodes were down for 5. |
| 1 MiB writes, no fault | Replicas left the writer's window, and some resynced. | Three assumptions that hold only if the stores are the bottleneck. | [slow-replica.md](slow-replica.md#what-a-real-network-showed) |
| Partitions between NBD clients and their gateway | **Stale reads**, a violation of P2 and P3. | A retransmitted write of a closed connection. | [nbd-reconnect.md](nbd-reconnect.md#clients-on-another-host) |
| The same, with the first fix | Three of eight clients hung. | The probe itself. | The same entry |

For the first, keeping the gateway's attach running after its client has left was considered. It does
not cover a client that alternates between gateways, which was the failing case.

The expected trouble did not appear. With 2.5 ms round trips, no timeout of the attach, the reads or the
heartbeats needed a change. A partition, pause, power cut, 50 ms of delay or 10% of loss on one of five
nodes stalled no steady client for 0.2 s, the shortest stall that was recorded.

## Spreading clients over etcd

Every process used the first endpoint until it failed. At 600 nodes one member had 1,442 descriptors and
the others under 30. It needed 0.6 cores. Nodes and gateways now start at the CRC32C of their name. A
random start for every client was built first and dropped: an operator could no longer put a dead member
last for commands, and a fault test could not know which member a command used. The 600 machines were
not measured again.

## Not changed

- A dead or paused etcd member delays an attach by one request timeout, up to 6 s as measured, and a
  command by 2 s. Hedged reads would hide that.
- A new leading controller starts `node_down_timeout_seconds` again.
- With 600 peers, one small message at a time is the worst case for a tunnelled network: a client that
  sends 17,000 writes/s to 48 nodes at depth 256 could not sustain 3,000 requests/s to 600. In the worst
  machine the tunnel and the machine's own agent took 1.4 cores and the gateway 0.5.

## An upgrade, and faults on confined gateways

At 8cefeaa, on seven machines with a round trip of at least 2 ms: one for etcd and the controller, four nodes with
`--volatile-cache`, and two gateways. `check_deployment.py` ran on both gateways' machines.

| Phase | Requests | Result |
|---|--:|---|
| A cluster that 0.1 had issued and started was upgraded, one process every 8 s, and switched to version 2 | 0.71 million | No violation. No stall reached 0.3 s, and the longest request took 0.13 s. |
| Both gateways were reissued as confined. Then 17 faults in 135 s: power cuts and pauses of nodes, partitions of any machine, and killed gateways | 1.6 million, on both front ends | No violation, and no replica was replaced. The only stalls over 5 s were of a host that was cut off, and of clients that attached while etcd was. |
