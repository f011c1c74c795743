# When commit marks leave

**Problem.** Most volumes of a fleet write a few dozen times a second, and a store pays about 5 µs for
each message that it sends, whatever it carries. A write that no other follows causes a second
exchange: the commit mark, a journal record for it, the report that the entry is stable, and a last
mark that releases it. The marks left 10 ms after they first changed, even if an entry had carried
them in between.

## Measurement

Eight volumes with Poisson arrivals, one 6 s run each. The figures are TCP segments at one store per
client write, from `ss`. They do not depend on the machine's load, and are about 10% low because
writes that coincide share a segment.

| Writes/s per volume | 10 ms after the change: in, out | 50 ms after the last mark: in, out |
|--:|--:|--:|
| 5 | 2.85, 1.82 | 2.50, 1.70 |
| 50 | 2.09, 1.64 | 1.08, 1.04 |
| 200 | 1.24, 1.13 | 0.92, 0.90 |

## Decision

A member gets separate marks only when it has had none for 50 ms, or for 10 ms while writes are
outstanding, since it may need them to admit more. The cost is that the last entry of a volume holds
up the flusher for up to 60 ms instead of 20. That is 36 MB of a 2 GiB journal at the full rate, and
well below the 300 ms after which the entry would be spilled. A longer delay would help only volumes
whose rate is too low to matter.

The idle delay [has since risen](gateway-write-path.md#quiet-volumes), because a fleet has many such volumes.

An overloaded cluster [adds its queueing delay](saturated-fleet.md) to both delays.

## The reply to a mark

A store used to send `Progress` whenever a commit record became durable. The writer needs that report only to release entries, so it now waits for the next acknowledgement,
for at most 1 s. It leaves at once during the start of an epoch and a resync. The format is unchanged, and a writer of release 0.4 only releases later.
[Its measurements](saturated-fleet.md#below-saturation) are with those of the saturated fleet.
