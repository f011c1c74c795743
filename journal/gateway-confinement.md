# Confined gateways and revocation

## The problem

Rights belonged to a role. One hypervisor's certificate could read and overwrite every volume, take every
replica of a store out of service, and register again after `gateway remove`. The options below were
compared by reasoning unless a result is given.

## Where grants live

| Option | Result |
|---|---|
| In the certificate | Every new volume would need a new certificate on the host. |
| In etcd, read by the store | An attach would depend on etcd, and a restore would bring an ended grant back. |
| **In the signed layout** | Chosen. It already reaches lagging replicas through the gateway, and rebuilds etcd. |

A restore can give one generation two layouts. Their successor keeps only the grants that all of them have.

## An etcd user for each gateway

etcd knows a client only by its common name, so that is now `gateway:NAME:KEY_ID`. The key's hash makes a
reissued name a different user, and a renewed certificate the same one. `cluster issue` runs before etcd
exists, so something must create the user later.

| Option | Result |
|---|---|
| The gateway enrolls at a controller or a store | Controllers listen nowhere, and a gateway finds stores through etcd. |
| A second, shared certificate that may only ask for enrollment | A revoked gateway would keep it, and with it a way to fill etcd. |
| Only an administrator's next command | The documented order starts the gateways before any command, and their units would fail. |
| **A list in each controller's directory, plus `issue` itself and any later command** | Chosen. Each covers an order of steps that the others miss. |

Nodes, controllers and administrators keep their shared users. Nodes are what restores the list after a loss
of etcd, so their own users cannot depend on it.

## One list that only grows

Issued and revoked certificates are one set of strings, in etcd, on every store and in the cluster directory.
Copies merge by union, so there is no version to compare after a restore and no owner. The first design had the
controller collect the list from the stores. Letting each store write back what etcd lacks needs no message, and
trusts the nodes no more. `revoke` compares a digest in each store's status.

The list is enforced in the TLS layer, for the whole process: the handshake refuses, and open sockets are shut
down by descriptor. That covers stores and NBD clients, whose connections move between threads, with one
mechanism and nothing on the request path.

Revoking at `reissue` would stop a host's VMs until its files are copied, and a second command would be
forgotten. So the old certificate is revoked when the gateway reports the new one, under a key that the old
shared user cannot write.

etcd checks a watch only when it is created. A revoked gateway's open watch therefore stays, and no API ends it.

## Rollback reports

A writer's report of a lost write made every replica of the store suspect if it claimed to predate the store's
start, which the store cannot check.

| Option | Result |
|---|---|
| Believe no confined gateway | A rollback during an outage of etcd would reach only the reported replica. |
| Sign the promise | Sessions last for months, and a copy from after the promise would go unproved. |
| Sign every `Progress` | Exact, and an HMAC for each journal write. |
| **A signed receipt in answer to the activity report, once a second** | Chosen. It is as recent as the progress in etcd, and does not need etcd. |

## Other harm, found by reading

An epoch-start entry has no cost, so it passed the window and the throttle, and a gateway could append them
without bound. Promises bypass the throttle too. Replies to a gateway that does not read were queued without
bound, an epoch at the limit blocked a volume for its next tenant, and one malformed gateway record in etcd
failed `status` for everyone.

## Costs with thousands of gateways, found by reading

A reissued gateway of release 0.1 leaves four entries of about 140 bytes in all, so 1,800 of them filled a store's
240 KiB, and the store then kept no further revocation. A list that does not fit is now reduced to its revocations.
After a loss of etcd, every store also read the whole list again for each transaction of 128 entries. One store now
writes all of them, and the others wait after their conflict.

The controller cannot log that it has undone `auth disable`. etcd 3.4 has no request that reports the state, and
`AuthEnable` answers alike in both.

## Details as of release 0.4

### Grants

```sh
walbd volume grant vm1 --to host7        # as an administrator
walbd volume attach-args vm1 --config /etc/walbd/gateway/walbd.toml     # on host7
walbd volume detach vm1
```

| Gateway | Its certificate is from | It reaches | `status` |
|---|---|---|---|
| Confined | `cluster issue gateway` | The volumes that were granted to its name | |
| Trusted | `cluster issue gateway --all-volumes`, or `dev up` | Every volume | `Trusted:` |
| Unconfined | Release 0.1. Reissue it. | Every volume, under any name | `Unconfined:` |

A volume can be granted to 32 gateways, and still has one writer. `volume info` shows the grants. A
confined gateway lists only its own volumes, and refuses another with the command that grants it.
With its certificate, `status` and `volume list` show only those too.

| Command | Effect on grants |
|---|---|
| `volume detach NAME [--from GATEWAY]` | Ends all, or one. It is refused while that gateway has a client or a recorded VM, or is the destination of an incomplete handover. |
| `volume detach NAME [--from GATEWAY] --force` | Also closes that client, or fences that VM for good. |
| `volume handover start`, `volume takeover` | Grant the destination. A takeover ends the other grants at once, and a handover when it completes. |

Grants are part of the volume's signed layout, so the replicas have them
when etcd is lost or restored. A replica that was down learns of a change from a controller or the next
writer.

A VM that attaches during a `detach` without `--force` is either refused or keeps its grant, and the command then fails.
If it is interrupted, `volume info` shows an `unsettled detach`, whose grants admit no new client until a controller or
another `detach` settles it, or `attach` cancels it.

After an interrupted `detach --force` or a `force-recover`, one replica alone may record a VM of a gateway that has no
grant. That replica signs the record's gateway names for the epoch that it promises, and the others accept them from a confined
gateway only with that signature.

Within its own volumes a modified gateway can do anything. A store closes its connection if it uses
another gateway's name or session, or exceeds one of these:

| Limit, for each shard of a store | |
|---|---|
| Connections of one gateway | 512 |
| Replies that it has not read | 512 MiB. From 256 MiB the store declines its reads, which the gateway retries. |
| Size of a message | 512 KiB |
| New epochs of a replica | 1,024 a second, 1,024 uncommitted, and 2^32 for each layout generation |

A gateway that reports a replica as rolled back takes only that replica out
of service. The store's other replicas follow only if the gateway proves the rollback, with a receipt that the
store has signed.

### Revocation

```
walbd cluster revoke NAME [--dir D]
```

It ends every certificate of `NAME`, open connections included, and waits up to 10 s for the
confirmations. It exits 1 with a list of the access that remains. Run it again to check that list.

| Role | Refused by | Remains |
|---|---|---|
| `gateway` | Stores and etcd | A watch that it has open in etcd (limits) |
| `gateway` of release 0.1 | Stores | etcd, until the last such certificate is reissued or revoked |
| `nbd-client` | Gateways | |
| `provisioner` | The API | |
| `admin`, `controller`, `node` | Stores, gateways, controllers and commands. A controller stops leading, as it does with an expired certificate. | etcd, and the layout key. Replace the CA. |

`--dir` is the directory that `cluster init` made, and defaults to that of the configuration. It is needed for a certificate
of release 0.1 or 0.2, except a gateway's. This command, `issue` and `reissue` act as the administrator of `--config` or `$WALBD_CONFIG` if there is one, and otherwise
as that of the directory.

From format version 3, the command also sends the revocation to the stores. A store that neither it nor etcd reaches keeps
serving, and applies the revocation when it reconnects or restarts.
The I/O of a revoked gateway's VMs waits; move them with `volume takeover --from`. `gateway remove` revokes too,
without waiting for the stores, unless another gateway may run with that certificate of release 0.1. Such a certificate is
revoked by its own name, which may differ from the gateway's.

A revocation is permanent, and `cluster renew` does not undo it. `cluster issue` accepts the name again, for
a new key, which has the name's grants. Each store keeps the list of issued and revoked certificates, and
writes it back after etcd was lost or restored. A controller then corrects etcd's users. Of a list over
240 KiB, about 5,000 entries, a store keeps only the revocations; the cluster directory has the rest.
