# A block device on a host

## Problem

`nbd-client` is not fenced, fails I/O at a gateway restart, and never sees a resize.

## Options

None was measured for speed.

| Option | Outcome |
|---|---|
| ublk or VDUSE | Debian 12's kernel 6.1 has neither |
| A proxy that hides reconnects from the kernel | Rejected. It copies every byte, and its own death fails the I/O |
| The kernel's client with a timeout | Rejected. The timeout closes the connection, so a request that is slower than it, as under a rate limit, is sent again forever |
| The kernel's client without one, and a keeper process | Chosen |

## What the kernel needs

- Without `NBD_ATTR_TIMEOUT`, a request of a dead connection is sent again only at the block layer's timeout, which netlink fixes at 30 s. `queue/io_timeout` in sysfs shortens that without
  making it fatal. It is 3 s, because each expiry also logs a line.
- `NBD_CMD_RECONFIGURE` ignores a new socket, and reports success, until the kernel has noticed that the old one is dead. The keeper therefore offers its socket twice a second.
- `NBD_ATTR_BACKEND_IDENTIFIER` holds the export's name, so there is no state file to go stale.

## Fencing

`NBD_REP_ERR_POLICY` means a deleted attachment, but also a volume that is being recovered. Failing the I/O on it would turn an outage into errors, so a fenced device waits, like a VM.
A fenced device must never meet a new attachment of its name, because its page cache is outdated. So `map` names its attachment after the boot id, and creates none while a device exists.
