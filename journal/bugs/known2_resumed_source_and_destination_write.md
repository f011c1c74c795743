# A resumed source and its destination both wrote

Status: fixed

**Resolution.** A guest now carries its volume's version, and the replicas admit only the current one
([design](../guest-versions.md)). Tested by `test_write_of_a_resumed_source_fences_the_destination` in
`tests/cluster/test_vm_migration.py`, `test_first_writer_wins_across_a_gateway_restart` in
`tests/cluster/test_vm_migration_faults.py`. The rest of this file describes the earlier design and its tests.

Found by reading, and shown by a model that tested virtual machines (`known2_resumed_source_and_destination_write`). An NBD or
paused VM migrated, the source was resumed and wrote, and the destination then replaced that write from its older state. A model
that tested clients got the same on vhost-user when a quorum loss delayed the switchover's record or the destination's
(`switchover_not_recorded`).

## Cause

The destination's first write took the volume unless a reported switchover showed a later write of the source. A missing report
counted as safe.

## Fix

A missing report now means waiting. The write proceeds when the source has reported a switchover, has exited, or is fenced by
`takeover`. The waiting write itself shows that the migration is over, so the destination records the log's position with
`awaits_switchover`, and any later write of the source fences it.

Treating an NBD flush as the switchover was rejected again: a resumed source that pauses sends the same flush.

A vhost-user gateway sees a paused source resume. If that happens under an open handover, and the guest writes and its QEMU then dies with the queues
running and the dirty log off, no destination can have its state. The connection ends with `kInterruptedAfterResume`, and the release fences the destination.
A restart of the driver counts as a resume, and so does a new request after a reconnect. Only the dirty log's start or the handover's end resets that state,
so a second pause does not. A destination on the same gateway leaves the attachment of a source without a report to that release. Before, it could see the exit first.

## Failed attempts

Two wider rules were built and run on QEMU 7.2. Both take the disk from a correct guest without any fault, so neither was kept.

- Fencing at every start of the queues under a recorded destination. It fenced a guest that paused and resumed before a live migration, one that did so before
  a paused migration, and one whose driver restarted.
- Fencing at the source's exit after a resume and a write, unless a pre-copy followed. That also covered an exit on SIGTERM, and kept the live migrations. It fenced
  a guest that paused, resumed, wrote, paused again and then migrated, in 12 of 14 runs, two of them on QEMU 10.

A trace of QEMU 7.2 and 10 shows no vhost-user message during a paused migration. So the gateway cannot tell which of two pauses had the migration, and a clean exit
stops the queues as a pause does.

## Cost

After the migration of an NBD or paused VM, writes stall until the source's QEMU exits. If the source's gateway is down, an NBD
destination needs `takeover`. A replica of release 0.2 drops the new field, so the wait is reliable only once all nodes are upgraded.

A correct destination is fenced if its source had resumed and written before a paused migration, is resumed after it, and is killed without a further write.
If one gateway serves both VMs and loses its list of VMs, and the source exits without a reconnect or a report, the destination can need `takeover`.

## What remains

- A source without a report resumes, writes and exits before the destination has tried to write. The gateways then see the same
  requests as in a correct migration whose last write preceded the switchover. Only QEMU's run state differs, which no disk protocol carries.
  On vhost-user, that is a source whose queues are stopped at its exit: it exits cleanly, is paused again or has reset its device. By reading, one that is killed
  is missed if its gateway has restarted since its last write, or if its only writes were queued before the reconnect.
- A vhost-user source that has had no session for 2 s need not report, so that a migration can complete without its gateway. It may
  have resumed without a report and written before its gateway stopped. The replicas then have the same log and record as after a
  correct migration during an outage, so only refusing every such migration would exclude it.

## Tests

`tests/cluster/test_vm_switchover.py`. Its expected failure `test_destination_does_not_succeed_a_source_that_resumed_wrote_and_exited`
shows the first remaining case. `tests/cluster/test_fence_gaps.py` has the restart of the driver, the second pause, the reconnect and the single gateway.

## Reproduction

The script's control expected the destination's write beside a running source, and that write now waits. The adapted control
stops the source, and then reads the write back.
