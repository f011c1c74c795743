# A VM whose stores cannot record it loses its volume while its gateway is down

Status: fixed

The bug needed a running cluster or a serving store below format version 3, which [no longer exist](../rolling-upgrade-floor.md).
The code and the tests that this file names were deleted with them.

Found by a model that tested [the fix that lets such a VM reconnect](writer_beside_unrecorded_vm.md). The bug is older than that fix.

**Symptom.** A VM has run since before the switch from 0.1. Two stores of its volume stay at version 1, because their file systems are full.
While its gateway is down, a plain client on another gateway writes the volume. The VM then reconnects, and reads that client's block in place of its own.
If a second VM starts in that interval instead, the first one's requests wait, and the second gets the volume when the stores have space.
Both happen on vhost-user and on NBD. With only one store at version 1, the plain client is refused.

**Cause.** An ownership record needs two stores that have switched. Without one, only the session's claims exclude other clients, and they end with
the gateway. `DecideOwnership` then admits the returning VM as a plain client, whichever client was the last.

**Fix.** A plain client's first write waits for the record's quorum, as a starting VM does. So no other client writes while the first VM can return without a record.

- Both also wait if no reachable store has switched, once the gateway has read format version 3 from etcd, which takes up to 2 s.
- A waiting session releases its claims for a growing interval of 2 to 22 s. The first VM reconnects in one of them, and the waiting client is then refused.
  A handover's destination keeps its claims.

**Failed attempts.** The first version made a plain client wait at its attach. That blocked `qemu-io -r`, because the gateway cannot see that a client of a writable export
will only read. Both `test_volume_is_readable_after_a_grant` tests failed. The second forgot the switched store when it attached again for the write, and the
two stores of version 1 then accepted that write.

**Rejected, by reading.** Keeping the VM's last session id in the gateway's list, and refusing the VM after another session. The log names readers too, so a backup
during the outage would cost the VM its disk. So would a gateway crash between an attach and the save of the list.

**Cost.** Until two of a volume's stores have switched, a plain client that has connected or reconnected since the switch cannot write, and no VM starts even if all three are full.
A waiting write also stops the reads of its session. Other reads and `volume delete` work. Each retry of a waiting session [uses the journal's reserve](attaches_exhaust_journal_reserve.md) for one promise.

**What remains.** If the stores get space while the VM's gateway is down, the next client gets the first record. The VM is then refused for good, and reads nothing.
No store knows that the last client was a VM that still runs, as for [an idle VM in an upgrade](idle_vm_loses_volume_in_upgrade.md).

The first symptom also remains for a plain client that connects before its gateway has read the switch, if no switched store answers. With two stores full
and the third node paused, such a client wrote the volume, and the VM then read that write. A model that tested the fix found this. No fix has been tried for it.

By reading, two VMs that both had the volume before the switch can still both reconnect until it has a record, as they could before the switch.

**Tests.** `test_plain_writer_is_refused_while_the_gateway_is_down` in `tests/cluster/test_gateway_restart_beside_unswitched_stores.py`, and
`tests/cluster/test_new_writer_beside_unswitched_stores.py`. The trigger of `test_vm_keeps_its_volume_when_the_stores_switch` is expected to fail.
So is that of `tests/cluster/test_writer_before_format_poll.py`.
