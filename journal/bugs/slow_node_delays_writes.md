# Writes wait for one far slower node

Status: fixed

Found by a model that tested release 0.1 or read its code.

**Symptom.** Under load, writes can wait seconds for one far slower node. With 200 volumes at 40% of their
peak rate, a node that ran 10% or 30% of the time raised the write p99 from 1 ms to between 2 and 5 s. Stalls
of 0.2 to 0.7 s were also seen once [after a gateway kill](../separate-machines.md) and once [on a contended
host](../fleet-load.md), with no known cause.

**Cause.** The writer held each write for a member that lagged but kept acknowledging, and rarely found its peers idle enough to stop.

**Fix.** The writer [paces](../slow-replica.md) a volume to no less than 80% of the quorum's rate, and only for a nearly equal member.

**Tests.** `OpenLoopPacingTest` and `SaturatedPacingTest` in the simulator, and `tests/reproductions/stress/slow_node_delays_writes.py`.
The `tail-slow-*` rows of `bench/run` measure real processes.
