# The relay between QEMU and the gateway

QEMU's `dbus-vmstate` object carries a guest's [versions](guest-versions.md). It connects to its bus once and never again, and a gateway
must be free to restart. So `walbd vmstate-relay` is the bus, and asks the gateway at each call.

| Question | Choice | Rejected |
|---|---|---|
| The bus | An sd-bus server with one thread for each QEMU, which also answers the six calls that GDBus sends to a bus | `dbus-daemon`: one more service and policy for each host |
| The unit's user | `walbd` with `CAP_DAC_OVERRIDE` and `CAP_CHOWN`, and empty mounts over `/etc`, `/run` and `/var`. Each file gets the directory's owner. | The gateway's user: hosts with libvirt override that to QEMU's, so their upgrade would need a second override. Root: every local user can send it messages. |
| A restart of the relay | systemd's descriptor store keeps the connections. sd-bus has no call that adopts an authenticated one, so it authenticates a socket pair, and `dup2` then replaces that. After a stop, `status` lists the VMs, and `domain enable-vmstate` reconnects one. | Only that command, as at first: a crash of the destination's relay then lost the guest of a post-copy migration |
| The destination's `GetAll` | Answered without the gateway if the command line has `-incoming` and the object, and the process has not called `Load` | `-incoming` alone: a VM that migrated before it got the object has that argument for life, and its next `GetAll` must be checked |
| `GetAll` while the source's gateway is down | The gateway's copy of the token, only if its socket refuses connections before and after the read | The copy after a timeout: a paused gateway would resume, and write under the saved version |
| A running libvirt domain | `object-add`, and a marker in its live metadata, from which the hook adds the object at a destination | A hook that always adds it: with the object at the destination only, a migration completes unchecked |
| The XML | pugixml | Text substitution: a domain may already have a `<qemu:commandline>`, under any prefix |

The first libvirt test of post-copy used `--postcopy-after-precopy` with a downtime limit of 5 s, so nothing showed that it had left pre-copy.
It now limits the bandwidth, switches by a timeout, and checks libvirt's count of post-copy requests. That QEMU runs as root, because
`vm.unprivileged_userfaultfd` is 0 by default.

## Downtime

`tests/cluster/measure_downtime.py` alternates 15 migrations with the relay and 15 without the object, under an unverified handover. The figures are QEMU's `downtime` with
`return-path`, for an idle 256 MiB guest under emulation, as the median and the range. Everything ran on tmpfs, on 10 reserved cores of a 32-core VM whose other cores were overloaded.

| QEMU | Front end | With the relay, ms | Without, ms | Added, ms | The destination's first write, with the relay, ms |
|---|---|--:|--:|--:|--:|
| 7.2 | vhost-user | 26 (16 to 70) | 18 (8 to 38) | 8 | 2.0 |
| 7.2 | NBD | 21 (15 to 53) | 12 (4 to 53) | 9 | 2.3 |
| 10 | vhost-user | 31 (18 to 87) | 14 (6 to 27) | 17 | 2.1 |
| 10 | NBD | 22 (15 to 60) | 14 (10 to 49) | 8 | 3.8 |

The medians meet the target of 20 ms. Single migrations do not, and the ranges without the relay show that the machine was not quiet.

Not tried: KVM, enforcing AppArmor, SELinux, and libvirt with QEMU 10.
