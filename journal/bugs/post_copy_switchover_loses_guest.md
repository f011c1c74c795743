# A failed post-copy switchover loses the guest's memory

Status: open

**Symptom.** The destination's QEMU exits, and the source stays in `postcopy-paused`. The guest must boot again. Its volumes are intact.

| At the switchover | QEMU 7.2 | QEMU 10 |
|---|---|---|
| The destination's relay has been stopped since its QEMU started, or stays down for 25 s | Lost | Lost |
| The same at the source | Lost | The source runs on |
| The source's gateway has restarted during pre-copy, with a vhost-user disk | Lost | The source runs on |
| The destination's gateway is down, with a vhost-user disk | Lost | Completes |
| That gateway exits at the switchover, before QEMU has handled the close | Lost | Lost |
| The source's gateway hangs, and QEMU has a request or a flush for it | Waits, and completes | Waits, and completes |

By reading, a source's gateway that hangs for 20 s after QEMU's last request is like the second row, and a refusal of the guest, as after a takeover, is like the first.
A relay that crashes or restarts under its packaged unit [keeps its connections](../vmstate-relay.md), and causes none of these unless a call is in flight.

**Cause.** QEMU never resumes a source that has sent its device state for post-copy: `cont` fails, also after `migrate_cancel`. Version 7.2 sends that state
even if `dbus-vmstate` has failed to save. It also sends `VHOST_USER_POSTCOPY_LISTEN` to a disconnected back end, and exits at the error. So does version 10 until it has handled the
close: with the switchover requested right after a SIGKILL, on two overloaded cores, 5 of 125 runs ended so, with release 0.4.0 as with its successor.

**Rejected.** The relay could answer for a hung gateway from its copy of the token. That gateway may resume and write under the saved version, which gives two writers.

**What to do.** Use QEMU 10. Before a post-copy migration, run `walbd status --check`, and stop no relay or gateway during it.

**Test.** `test_source_runs_on_after_a_failed_post_copy_switchover` in `tests/cluster/test_vm_post_copy.py`, four of whose cases are expected to fail.
