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

## A detach that looked like a fault, and sometimes was one

The `overload` row of `bench/run` sometimes failed `replicas_current` on its last sample. The first guess
was that the harness alone was wrong. Printing nine more samples after the load showed three causes.

| Cause | Evidence | Change |
|---|---|---|
| The gateway ended the session once two replicas had every write, and the third discarded its queue. | 2 of 4 runs stayed `degraded` for over 0.5 s, until the controller's next survey. | The session lasts while the lag shrinks, for at most 0.5 s. 0 of 6 runs stayed `degraded`. |
| `status` asked only a lagging follower again, found it idle, and compared it with its peers' earlier replies. It looked for a detach only in its first two rounds. | In 3 of those 6 runs, the replica with the highest commit seq was called `behind`. | The two rounds for a detach count from when it is first seen. 0 of 6 runs had a `degraded` sample. |
| The harness counted a sample that began before the end of the measurement and was answered after it. | One began 36 ms before the end. | A sample counts only if it ends in time. |

## A silent store

`status` gave a store whose node holds a lease the controller's 2 s. It now gives it 0.7 s from the opening
of the connection, or 0.4 s after the last reply of any store if that is later. With one of five nodes
paused on a busy machine, three alternating runs took 2.09 to 2.12 s before and 0.81 to 0.99 s after. The
cost is that a store that stalls for that long is shown as unreachable. The controller keeps 2 s.

## When a rebuild starts

Only the leading controller times outages, on its monotonic clock, and it has no listener for commands.

| Option | Verdict |
|---|---|
| Publish a deadline | It needs wall clocks that agree, which nothing else in the system does. |
| Let the command compute it from the node's lease | A paused store, a mass outage, a maintenance and a new leader all change the timeout. |
| Publish the remaining whole minutes under the leader's lease | Chosen. A healthy cluster writes nothing, and an outage about one key a minute. The figure ends with its leader. |
