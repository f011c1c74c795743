# Every loaded guest is compared with the record

## Problem

[Guest versions](guest-versions.md) were checked when a process joined. A holder "has missed no write", but that is true of the process, and `loadvm` replaces its guest.
The gateway had its own comparison for that case, against the wrong list, and none for writable NBD disks or named attachments. `Load` also succeeded when the check had not run.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| Who compares? | The ownership policy alone. The process's file records the origin `kLoaded` until a session has admitted the guest, so a crash repeats the check. | The gateway's list of versions: it may contain an uncommitted or a previous one. |
| Does a holder attach again for the check? | Only in standby. An owner uses the record of its epoch. | Always: that drops the requests of `--live` readers in the same session. |
| Where is a named attachment's version? | The session reports it at a save. The VM's file has only the attachment's id. | A session for each VM: a reader of the same name would compete with it for the epoch. |
| How does `Load` say "not yet"? | `ok MESSAGE`, which a relay of release 0.4 takes for success, as before | A third reply: that relay would fail a post-copy, and lose its guest. |
| Could the destination hold the volume from its start? | No. `Load` waits, and then fails. | A reservation: before the token, nothing shows that it is the same guest, and an abandoned destination would keep the volume. |
| Where does the state go if `state_directory` fails? | The relay's directory. Only a new VM needs a file that survives a power loss. | Memory alone: the next gateway would not know of a lost dirty log. |

A named attachment's session generated a new version at every attach once it had written. The destination's join makes the source attach again, which would have fenced
the destination without a write. A save now ends that until the next write.

## What QEMU does not show

- A state without the object causes no call. [On NBD that stays open](bugs/state_without_version_is_served.md).
- It does not say which disks a snapshot covers, or whether it will write an image after a save. The gateway reads both from a qcow2 image's metadata (`guest_image.h`).
