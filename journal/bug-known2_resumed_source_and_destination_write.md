# A resumed source and its destination both wrote

Status: partly fixed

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

## Cost

After the migration of an NBD or paused VM, writes stall until the source's QEMU exits. If the source's gateway is down, an NBD
destination needs `takeover`. A replica of release 0.2 drops the new field, so the wait is reliable only once all nodes are upgraded.

## What remains

- A source without a report resumes, writes and exits before the destination has tried to write. The gateways then see the same
  requests as in a correct migration whose last write preceded the switchover. Only QEMU's run state differs, which no disk protocol carries.
  On vhost-user, the gateway does see the resume of a paused source. Fencing the destination at every such resume has not been tried. It would
  also take the disk from a guest that merely paused or rebooted between its destination's start and the migration.
- A vhost-user source that has had no session for 2 s need not report, so that a migration can complete without its gateway. It may
  have resumed without a report and written before its gateway stopped. The replicas then have the same log and record as after a
  correct migration during an outage, so only refusing every such migration would exclude it.

## Tests

`tests/cluster/test_vm_switchover.py`. Its expected failure `test_destination_does_not_succeed_a_source_that_resumed_wrote_and_exited`
shows the first remaining case.

## Reproduction

The script's control expected the destination's write beside a running source, and that write now waits. The adapted control
stops the source, and then reads the write back.
