# What `status` cannot see in one sample

## Moves that looked like faults

`status` reads the volume records and then asks the stores. A move changes a layout three times, and
the writer attaches again each time. A sample that straddles a change finds a replica that is missing,
behind, or at another generation. During three drains of 150 to 180 replicas, a third of them attached,
29 of 86 runs of `status --check` failed.

| Option | Result |
|---|---|
| Report every moving volume as `ok` | Not built. It would hide a real fault for as long as a copy takes. |
| Read the records again after the survey | Not built. It doubles the listing, and misses a sample taken during an attach. |
| Sample again only the volumes whose generations disagree or that are moving | Chosen. 0 of 81 runs failed, concurrently with the 86 above. |

It takes at most five rounds, with 250 ms of backoff in all, so a lasting fault is still reported. A
volume with an unreachable member is not sampled again, because each round would wait for a timeout.

## When a rebuild starts

Only the leading controller times outages, on its monotonic clock, and it has no listener for commands.

| Option | Verdict |
|---|---|
| Publish a deadline | It needs wall clocks that agree, which nothing else in the system does. |
| Let the command compute it from the node's lease | A paused store, a mass outage, a maintenance and a new leader all change the timeout. |
| Publish the remaining whole minutes under the leader's lease | Chosen. A healthy cluster writes nothing, and an outage about one key a minute. The figure ends with its leader. |
