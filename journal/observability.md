# Metrics and the live view

## Problem

Operators need latency histograms from threads that spend a few microseconds on a request, and a view
of 40,000 volumes that works from any administrator's machine. A monitor must also keep working when
the thing that it monitors is stuck.

## Counting

| Option | Cost per observation | Result |
|---|--:|---|
| `prometheus::Histogram::Observe`: a mutex, a search and atomic doubles | 25.5 to 26.4 ns | Rejected. This is with one thread; gateway threads would also share its cache lines. |
| A plain array owned by the loop, indexed by `bit_width` | 1.8 to 2.3 ns | Chosen. |

Measured with 50 million log-normal durations and 23 buckets, three alternating runs, on a 32-core VM
at a load average of 60. The duration itself is free, because the loop caches the time of each
iteration. The price is that work within one iteration counts as zero, which makes tmpfs journal writes
look instantaneous.

prometheus-cpp still does the HTTP and the text format. A scrape posts one function to each loop and
waits for at most 2 s. The gateway's series are sums over its loops, so leaving out a stuck loop would
make counters fall, which Prometheus reads as a restart and turns into a spike. The previous sample
stands in for it instead.

## Per-volume figures

| Option | Result |
|---|---|
| A histogram per volume in Prometheus | 2 million series for 40,000 volumes. Rejected; six counters per volume are an option. |
| `top` scrapes the gateways | It needs an unauthenticated listener on every VM host. Rejected. |
| Gateways listen for the cluster protocol | A new open port on every VM host, for one command. Rejected. |
| Stores count per replica | A store sees neither the quorum wait nor the network, so it cannot show the client's latency. Rejected. |
| The writer sends its counts to the replicas once a second | Chosen: 3 messages of about 450 bytes per second per active volume, and none when idle. |

The first request returned every active volume, which would be 50 MB a frame for 40,000 of them. Each
store now returns only its first N in the requested order, since the cluster's first N are among them.
With 600 nodes and 40,000 idle volumes on one machine at a load average of 84, `top -n1 -d0.1` took
0.20 to 0.22 s.

A volume with no reachable replica cannot appear in `top`. Its gateway's metrics and log show it.

## Slow requests in a store

A timestamp per entry would enlarge every queued entry. Instead a timer, which runs only while requests
arrive, notes each replica's last received seq once a second. If that seq is not durable at the next
tick, the entry has waited for at least a second, and its position says for what: outside the log it
waits for admission, and inside it for the device. A wait of one to two seconds can go unnoticed.

That assumed that a hung disk leaves the store's thread running. With a stopped FUSE file system beneath
the store, 7 of 8 runs logged nothing: the thread was blocked in `io_uring_enter`, in
`fuse_file_write_iter` or `fuse_get_req`. The node's main thread therefore posts a function to each store
every 2 s, and logs the thread's `wchan` if the function has not run by the next time.
