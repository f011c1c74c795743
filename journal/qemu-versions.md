# Guests on current QEMU, under UEFI and across a host's shutdown

## Queues larger than the in-flight region

QEMU 10.0.13 offers the guest 1,024 descriptors whatever `queue-size` says, and still asks the back end
for an in-flight region of `queue-size` entries. The gateway refused the queue, so Linux got no disk.
The tests ran only QEMU 7.2.

| Option | Result |
|---|---|
| Print `queue-size=1024` | Repairs new definitions only. Done as well, because it also suits a 0.1 gateway. |
| Give every table 1,024 entries | Moves the tables of queues 1 and up. A 0.1 gateway that is started again during an upgrade would look for its requests at the old offsets. |
| Keep the specification's tables, and append one of 1,024 entries per queue | Chosen. The back end creates the region and states its size, and QEMU hands all of it back. A queue uses its second table only if it does not fit the first. Unused pages cost no memory. |

Debian 12's backports have QEMU 10.0.2, which lacks this behavior, so the tests unpack Debian 13's
packages and run them through their own dynamic loader. That needs no chroot and no root.

## `reconnect` or `reconnect-ms`

No spelling suits both 7.2 and 10.2, so `attach-args` asks the installed QEMU for its version. It
switches at 9.2, the first release that has both, so that the tests with 10.0 run the new spelling.
QEMU 10.2 itself was not run.

## Large requests

OVMF negotiates neither `size_max` nor `seg_max`, and reads a boot file with one descriptor. Submitting
all parts of such a request at once would copy up to 4 GiB, so they go one at a time, 32 MiB each,
split at block boundaries. After a restart the whole request runs again, like any other.

## Ordering against libvirt

systemd's ordering applies to both starting and stopping. Stopping the gateway after the guests
therefore makes libvirt's start wait for the gateway, which waits for etcd.

| Option | Result |
|---|---|
| `Type=exec` | Domains would autostart before the sockets exist. |
| A finite `TimeoutStartSec` | Kills and restarts the gateway for as long as the outage lasts. |
| `JobRunningTimeoutSec` | Chosen. It cancels only the job, and the process keeps waiting. |

`Before=machine.slice` looked like the way to cover every virtual machine, but that slice is ordered
before `basic.target`, which makes a cycle. A drop-in for `machine-.scope` does it instead.

## AppArmor

Debian 13's profile includes `abstractions/libvirt-qemu.d`. Debian 12's includes only
`local/abstractions/libvirt-qemu` and `abstractions/base.d`, which would open the sockets to every
confined program. So the package adds one line to the local file. The test compiles libvirt's template
with `apparmor_parser`; no kernel has enforced the rules in a test.
