# Writes wait for one far slower node

Status: open

Found by a model that tested release 0.1 or read its code.

**Symptom.** Under load, writes can wait seconds for one far slower node. With 200 volumes at 40% of their
peak rate, a node that ran 10% or 30% of the time raised the write p99 from 1 ms to between 2 and 5 s. Stalls
of 0.2 to 0.7 s were also seen once [after a gateway kill](../separate-machines.md) and once [on a contended
host](../fleet-load.md), with no known cause.

**Cause.** The writer [paces itself](../slow-replica.md) to a member that lags but keeps acknowledging.

**Fix.** No fix has been tried yet. By reading, each volume decides alone whether to ignore the member, and only while its peers are
under 40% busy. The volumes that ignore it may keep the peers above that, so that the others stay paced.
A fix would first have to confirm that, and then make one decision for all volumes of a store.

**Test.** `tests/reproductions/stress/slow_node_delays_writes.py`, which is expected to fail. The result
depends on timing, so a pass does not fail the suite.
