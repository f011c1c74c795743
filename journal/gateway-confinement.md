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
