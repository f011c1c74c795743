# A volume's record is not updated while other volumes are rebuilt

Status: fixed

Found by a model that tested the operator's tools.

**Symptom.** A disk is replaced, and more volumes need a rebuild than `max_repairs_per_node` allows. Another node then restarts at a new address.
Requests to the attached volumes whose rebuild is queued wait, although a controller leads and two intact replicas answer. With the default of 8 and
12 attached volumes, the 8 that were being copied resumed within 1 s, and the other 4 still waited after 45 s. `status` advises checking the gateway's network.

Likewise, after a restore of etcd the outdated record of a queued volume is not rewritten, so `volume takeover` fails with
`until a controller has updated its record`. No data is lost in either case. Release 0.2 has the stall too.

**Cause.** `RepairScheduler::TryStartRepair` needs a free repair slot on the node of every voting member, also for an action that copies nothing, such as
`kUpdateAddresses` and `kAdoptLayout`. A rebuild keeps its slots until it ends or stalls. By reading, `kResolveConflict`, `kUndoDeletion` and
`kSettleGrants` wait too, and so does the maintenance writer that `node adopt` needs for a detached volume.

**Fix.** A queued repair whose next action only corrects or distributes the layout runs in a separate set of slots, and ends before any other step.
Those slots have the same limit for each node, which bounds the load when many records are outdated at once.

A maintenance writer starts resyncs, so it still needs a repair slot. By reading, a detached volume that needs one to settle its grants still waits. That was not run.

**Test.** `tests/cluster/test_full_repair_slots.py`.
