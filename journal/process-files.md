# Process files and the relay's protocol

## Problem

A guest's version must survive a restart of its gateway, and must reach the destination's gateway even if that is down
when QEMU calls `Load`. The list of release 0.3 was one file for all VMs, synced at each change on the gateway's main
thread. Versions change at each session's first write, and the two vhost-user flags at each start and stop of a device.

## Saving

| Option | Result |
|---|---|
| Post each change to the main thread, and sync it | Rejected. A device would need a state for "waiting for a save" in each message that sets a flag, and a sync would be part of a migration's downtime. |
| Write from the calling thread under the file's mutex, without a sync | Chosen. A version matters only while its process lives, and a power loss ends that process. Only a new disk is synced, so that the next gateway can make a dead VM leave. |
| Write a new file and rename it | Rejected. On a full file system, no VM could write after a gateway restart. |
| Overwrite a spare file and exchange the two names | Chosen. Both files get their blocks when a disk is added. A copy-on-write file system still needs space. |

None of these was timed.

## The token during an outage

| Option | Result |
|---|---|
| The relay keeps the token and sends it when the gateway returns | Rejected. The gateway may serve the guest's reconnect first, and a restart of the relay loses the token. |
| The relay stores `PID.token` before it calls, and each open looks for that file | Chosen. A gateway that was paused still has an open NBD connection, so an incoming session also looks before each request. |
| The relay announces its processes to the gateway | Rejected. After a gateway restart the announcement races with the handshake, which needs a timer. |
| The relay holds a lock on `PID.lock` | Chosen. The kernel answers exactly, also after the relay's death, which is how `status` finds VMs that cannot migrate. |

## What the design had missed

- A named attachment needs no token, but its vhost-user device stores to guest memory like any other. With the search of
  the used ring deleted, only the check at `GetAll` protects it. So such a device offers no dirty log without the relay.
- A front end other than QEMU has no `-incoming`. A device whose used ring shows completed requests, and whose disk has no
  version, therefore counts as incoming.
- A process with `-incoming` that never gets `Load` stays incoming, so a disk that is added later needs `--unverified`.
  Release 0.3 told such a disk from the guest's own by parsing the command line and by a timer of 60 s.
