# Where a VM's attachment is recorded

Since format version 4, [a guest carries its volume's version](guest-versions.md). That replaces what this entry says about
recognizing migrations and fencing VMs.

## Problem

In 0.1 a volume belonged to whichever session had a live connection to its replicas. A gateway restart or
six seconds of silence freed it. A second VM could then take it, `volume delete` succeeded, and the first VM
later reconnected to data that had changed under it. P7 needs a record that silence does not end.

## Options

They were compared on paper. Only the last was built.

| Option | Verdict |
|---|---|
| A key in etcd | A restore of etcd brings back an old owner, and every attach would need etcd. Gateways would need the right to write it. |
| A field of the layout | Only an administrator can sign a layout, and a hypervisor has no such key. |
| A new kind of log entry | Checkpoints, resyncs and seeding would each have to carry it. |
| Fields of the epoch-start entry | They already survive all that, but 0.1 reads them, and the epoch history would repeat the list of fenced VMs. |
| A register on the replicas that rides on the attach | Chosen. |

The attach already is a round of Paxos: a quorum promises an epoch, and then accepts a value. So the promise also
returns the replica's record, the writer adopts the one of the highest epoch, and `FollowRequest` carries the new
one. It costs no message and no journal write of its own, and nothing per write. A maintenance writer carries the
record to new members. A change of the record is a new epoch.

## Decisions

| Question | Answer | Why |
|---|---|---|
| May a refusal rest on an uncommitted record? | Yes, on the newest of a quorum. | It descends from the last committed one, so only the VM's own release or a command can have removed the VM. One replica's record can be arbitrarily old. |
| When is a session refused? | At the probe, and again at the promise. | A second VM that retries must not take epochs from the first. |
| Does the recorded VM displace a stale claim? | No, it waits up to 6 s. | On an outdated probe it would displace a takeover or a destination's first write. |
| Does a release of a VM that the record does not name do nothing? | It commits an epoch if the volume is free. | The VM's attach may have reached one replica outside the quorum, and would be adopted later. |
| May a release rest on an uncommitted record? | No. It skips its epoch only if a quorum reports the same record. | One replica may have the record of its own interrupted attempt. Without that replica, the exited VM would be recorded again. |
| Is a handover's destination recorded before it writes? | Yes, at the price of two attaches for the source. | Otherwise a cancelled destination could take the volume later, and a third VM could race it. |
| What does `handover end` do if the source is recorded but not connected? | It refuses. | The migration may have completed while the source's gateway was down. The running VM would wait for that gateway. |
| And if both VMs are recorded and the source is connected? | The source's next write fences the destination, and its exit promotes it. | The first version fenced the destination at once. An idle guest that had migrated then lost its disk if `end` ran before the source had quit. The record holds the seq of its epoch start, so the next attach sees any write. |
| Who continues after `force-recover`? | Only the recorded VM's open session. | It knows its commit seq. A new session cannot tell whether the VM's writes were lost. |

The survivor of a forced recovery may have an old record, which does not fence a VM that lost the volume later.
Its log is as old, so no later writer's data is in it. The recovery marks the record, so that VM cannot resume.
Nor can its successor, because a VM that has been served resumes only if the record names it. An exception for a handover's
destination let such a VM take the volume from a newer one, and was removed.

## A source that resumes after its switchover

Under an open handover, a source that was resumed by hand could write, and the destination could then take the volume
with older caches. On vhost-user, pre-copy is visible: the queues run and the dirty log is on. When that ends, the
source attaches again and records the seq of its epoch start, as after `handover end`. A later write fences that
destination. If pre-copy continues, as after a pause, another attach clears the seq before the next request.

- Fencing when the queues restart without the log was the first idea. A gateway restart in between would lose the signal, and it
  would fence the destination of a retry that registered meanwhile.
- The first version recorded the seq only when the queues stopped. But after a gateway restart QEMU 10.0 starts the queues of a
  migrated source, with the log on, and turns the log off when the guest resumes.
- Nothing shows a switchover of a guest that was already paused, or one while the gateway is down. Treating every pause as
  one would fence the destination of a guest that pauses or reboots before its migration starts.
- NBD has no signal. It has no command for inactivating a disk, and the flush at a switchover is that of any pause.

## The format switch

A writer learns from each promise whether the store can save a record. It starts one when a quorum can, and from then on a
store of version 1 does not count toward commit. A store that switches rejects its writers, so running VMs attach again
and get their records. The first version lost that race in 2 of 4 scenario seeds: with one store held at version 1, the
first two promises could include it, and nothing started another epoch. The writer now waits 50 ms for the last promise
while versions differ.

Session ids keep their [handover tag](handover.md#the-switchover), because an open handover can span the switch. Every
attach copies what the tag says into the record.

## What the tests found

- `Handover::adds_grant` was missing from the etcd record at first. The controller saw a conflicting layout, in 5 of 40 seeds.
- `volume detach` took a client's refusal as proof that the client had started an epoch. In 1 of 512,000 seeds that client
  stopped first, and the record of an unfinished attach was adopted later. The command now waits for the epoch.
- By reading: with one disk lost and one store unreachable, `volume delete` trusted the third replica, whose record may be
  old. It now needs a quorum or `--ignore-unreachable`.
