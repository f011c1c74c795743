# Signed layouts

## The problem

A gateway's certificate must not administer the cluster. But a replica adopted any newer layout from an
attach, and the controller restores etcd's record from a replica that is ahead. A modified gateway could
thus change a volume's members, size and settings with messages that its role allows.

## Options

They were compared by reasoning. Only the last was built.

| Option | Result |
|---|---|
| Never adopt a layout from an attach | Every membership change and handover would wait for the controller to reach each replica, and a returning replica would stay out while the controller is down. |
| Adopt it, marked as unconfirmed | The controller could not repair a restored etcd from those replicas. |
| The replica reads the record from etcd | An attach would depend on etcd. |
| A public-key signature | Nodes could not sign, so the controller could also refuse a modified node's layout. It takes 64 bytes in each record of a listing, and restoring from replicas would need every earlier public key after a CA replacement. |
| **16 bytes of HMAC-SHA-256, with a secret that gateways lack** | Chosen. It is deterministic, so the simulator runs it, and it is checked only when an attach has a newer generation. |

## Where it is checked

Only `Replica::OnAttach` checks it. The other messages that carry a layout to a replica are limited to
administrators and controllers by role. Checking those too would make a wrong or replaced key stop all
repairs. As it is, such a key only makes a lagging replica wait for the controller, and replacing the
key needs no pass over the records. The controller does not check a layout that it restores from a
replica: a node has the key, so the check would stop no one.

A replayed layout is harmless. Every signed layout that a gateway can read was committed to etcd, and a
replica only moves to higher generations of the same volume id.

## A mistake that is easy to make

`CommitVolumeRecord` signs its own copy. Resize, settings, forced recovery and a canceled deletion each
sent replicas the layout that they had *passed* to etcd, which has the previous signature. Nothing would
fail at once: the replica accepts it by role, passes it to its writer, and only a third, lagging replica
refuses it. They now send the returned layout, and the simulator's convergence check verifies the
signature in etcd and on every replica.

## Details as of release 0.4

### Layout signatures

A layout holds a volume's name, size, members, settings and grants. A gateway presents it when it attaches, and
a replica that has an older one adopts it only if its signature is valid. Otherwise the replica refuses
the attach with `invalid layout signature`, logs one error and counts `replica.invalid_layout_signature`.

Administrators and controllers sign a layout as they write it to etcd. The signature is 16 bytes of
HMAC-SHA-256 under `layout-key.pem`, which nodes hold too. Never copy that file to a gateway or an NBD
client. A process reads it once, at its start.

A replica takes a layout directly from an administrator or controller without this check. If keys
differ, or a record was signed before the CA was replaced, a replica that missed a change therefore
rejoins when a controller has sent it the layout.
