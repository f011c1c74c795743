# Restarting a gateway without closing its clients' sockets

## Problem

Each upgrade of a gateway closed every client connection. With 200 volumes the longest stall was 149 to 795 ms, mostly the clients'
backoff. QEMU 7.2 can hang a vhost-user disk at a reconnect, and libvirt before 9.2 drops the option with which an NBD disk reconnects.

## Options

Only the last one was built.

| Option | For | Against |
|---|---|---|
| Leave the sockets in systemd's descriptor store | A plain `systemctl restart` would keep them. | Only under systemd. A next executable that fails to start, or that is too old to read them, leaves the clients connected to nothing. |
| Start a second process, and pass the sockets when it is ready | The process's start is outside the stall. | The process id changes, which ends a container and misleads other supervisors. Both processes want the name, the listeners, the state directory and the metrics port. |
| **Check the next executable in a child, then `execve` it** | One process, and descriptors pass by number. A bad executable, configuration or certificate, or an unreachable etcd, changes nothing. | The start is inside the stall. |

The signal is SIGUSR2. SIGHUP was the first choice, but servers are documented to ignore it, and a terminal sends it.

## What is passed

A connection stops taking requests, and is saved when those that it has started are complete. So no request crosses the restart, and the
next executable attaches each volume as it would after a crash.

- **NBD:** the negotiated features, the received bytes that are not yet a submitted request, and the unsent replies. Only Unix sockets are
  kept: on TCP, the [order of writes across a reconnect](nbd-reconnect.md) needs the probes' state, and TLS its keys.
- **vhost-user:** the features and the queues' settings, with all descriptors. A device now keeps the messages that mapped its memory and its
  in-flight region, and they are handled again. A device that logs dirty pages is closed as before, so its migration fails.

A plain NBD client assumes that nobody else has written while its connection was open. A reconnecting client gives that up, but a kept one
does not, and the volume is free for a moment. So the saved connection names its session, and is closed unless the log that the new session
adopts names that one as its last client. A new connection to a volume waits for the volume's saved ones. It could otherwise be closed
by the older connection that it replaces.

## Result

200 volumes at 10,000 writes/s over NBD, on eight cores of a VM whose other cores were compiling: no connection closed. The longest
stalls of three restarts were 200 to 320 ms, so **the target of 100 ms is missed**. The log of two of them shows where the time goes:

| Step | ms |
|---|--:|
| Complete the outstanding requests, and release the volumes | 5 to 34 |
| `execve` until the NBD socket listens: 40 libraries, OpenSSL's setup, one handshake and eight requests to etcd | 50 to 60 |
| Replace 200 vhost-user sockets | 13 to 16 |
| Look up and attach 200 volumes, with 24 handshakes | 36 to 156 |

Each volume's first write then commits a new version, which is one more epoch. Only a second process that is ready before the first one
stops can hide the second and third rows.

## The connections to the stores

With shards, the same gateway had 120 store connections, and their handshakes took 200 to 250 ms. On 600 nodes it would have about 600.

| Option | Result |
|---|---|
| TLS session tickets | Not built. A resumed handshake still costs two round trips, and a ticket must honor revocations. |
| The checking child opens the connections | Not built. It suits a new certificate too, but needs a second protocol, to pass descriptors to its parent. |
| **Pass the idle connections, with their traffic secrets and record counts** | Chosen. walbd has its own record layer, so that state is 80 bytes. It crosses the exec in an anonymous file. |

Each volume returns to the loop that has its connections. A connection that still has a session is closed, because the store holds that session's claim for as long as
the connection lasts. All are closed if the format version differs, which each has stated in its `Hello`, or the certificate or CA file: a restart is how an operator ends
the connections of a replaced CA.

Three restarts each, with eight shards a store, on ten cores of a VM whose other cores were compiling. The third of each ran under `perf`.

| | Longest stall, ms | Attach of 200 volumes, ms |
|---|--:|--:|
| New connections | 402, 438, 604 | 213, 255, 310 |
| Passed connections | 152, 151, 276 | 71, 71, 131 |

The rest is the exec and the start (38 to 48 ms), the lookups and three round trips of each attach, and the first write's epoch.

## One thread for 200 attaches

A profile of a restart showed one busy I/O thread from the first attach until after the last: a new process starts with all its loops on one thread, and the scheduler needs
several samples of 20 ms to spread them. **A gateway that resumes connections now spreads its loops at once**, and packs them a second later as usual.

The last 72 volumes also waited for the limit of 128 concurrent attaches, behind the first volumes' backlog. A limit of 256 gained nothing alone, and about 5 ms
with the spread, which is within the noise. It was not kept.

Six restarts of one cluster each, on an idle 32-core EPYC VM, with 200 volumes of 8 MiB at 10,000 requests/s. The variants ran one after another, from one executable.

| | Longest stall, ms |
|---|--:|
| Before | 135, 103, 124, 115, 119, 139 |
| A limit of 256 | 127, 133, 114, 122, 123, 123 |
| **Spread loops** | 92, 105, 87, 93, 103, 93 |
| Both | 94, 93, 83, 86, 94, 89 |

The median meets the target of 100 ms, and two of six restarts do not. On ten cores beside compilers, 24 restarts before this change took 177 to 385 ms, so that machine could not compare the variants.

## Two other waits

- **After a power cut of everything**, the replicas stayed reserved for 7 s for a plain client whose gateway had died with them. A gateway now
  keeps each volume's last session id in its [file of commits](../docs/disk-format.md#a-gateways-file-of-commits), and presents the id that an
  earlier process left. That session cannot return, so the reservation protects nobody. A gateway on another host still waits.
  After SIGKILL of every process with `--volatile-cache`, the first write completed 0.47, 0.56 and 0.63 s after `dev up` began, against 7.6 to 7.7 s in release 0.3 and through another gateway.
- **A lookup that timed out** refused its NBD client, although etcd was only overloaded. It is now repeated for 30 s. A refused connection to
  etcd still fails at once.

## Details as of release 0.4

### Restarting a gateway in place

```sh
systemctl reload walbd-gateway     # or: kill -USR2 PID
```

A gateway of this release or later then runs the executable that is now at its path, with its current configuration, and keeps its
process id and its clients' connections. Requests wait for a few tenths of a second, and a new client cannot connect meanwhile.
It also keeps its connections to the stores, unless its format version, certificate, CA file, `threads` or encryption has changed. Each costs a handshake otherwise.
SIGUSR2 kills a gateway of release 0.3.

It first runs that executable's `gateway --check`. If that fails or takes over 10 s, as it does without etcd, the gateway logs
`continues without a restart` and nothing changes. Otherwise it logs `resuming N connections`. The command returns before either.

These connections close, as in an ordinary restart:

| Connection | Condition |
|---|---|
| Any | Its requests do not complete within 1 s, as without a quorum. The other clients wait for that second. |
| NBD | It uses TCP or TLS, is negotiating, or belongs to a fenced VM or to a plain client at a handover's destination. |
| NBD | Its volume has become read-only or writable since it connected, or another session attaches the volume during the restart. |
| vhost-user | Its guest is migrating or being saved. That operation fails, and the guest keeps running. |
