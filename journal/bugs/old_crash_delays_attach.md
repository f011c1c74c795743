# An old crash delays an attach

Status: open

Found by a model that tested clients' histories under faults.

**Trigger.** One stopped node, at any time after another node of a detached volume has crashed and recovered.

**Symptom.** A volume is written and detached. node0 is killed and started. 30 s later health is `ok`, `safe-to-stop node1` agrees, and
node1 stops. 12 s later a client attaches. Expected: the attach takes milliseconds, as it does after a clean restart of node0. Observed: it
takes 10.0 s. By reading, so does the first attach of every volume that has been idle since that crash, such as the disks of the VMs that
are started after a power cut in which one node has died.

**Cause.** After an unclean stop each replica is *unconfirmed* until a writer makes it follow (`src/replica/promise_handler.cc`). The
controller attaches only lagging volumes, so the mark stays although all three replicas have been up and equal for any time.
`Attacher::EvaluatePromises` (`src/writer/attacher.cc`) then waits `kUnconfirmedPromiseGrace` for the absent node.

**Related.** (by reading): the same unused time weakens the protection. An idle replica that was rolled back is never compared with its
peers while they are up.

**Attempts.** None. An untried fix: report the mark in `ReplicaStatus`, and let the script's controller's survey confirm a replica whose
position equals both peers', or attach a maintenance writer.

**Test.** `tests/reproductions/history/old_crash_delays_attach.py` is expected to fail.
