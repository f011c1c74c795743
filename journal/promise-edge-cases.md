# The rare cases of each promise

[Guarantees](../docs/guarantees.md) keeps the limits that an operator can act on. Each fix had added an exception to that page, until it had 3,900 words and
nobody could find the case at hand. This file keeps the full list as of release 0.4.

## P2: a read returns the latest write

- The unit of atomicity is the aligned 4 KiB block. A crash may keep only some blocks of a larger
  write that had no reply, and a concurrent read may see only some of them.
- Overlapping requests in flight at the same time take effect in any order.
- Damage on disk is detected by a salted 32-bit hash per block, which misses a change with probability
  2⁻³¹, whatever the block holds. A block from before format version 3 gets its hash at its next read, such as by the scrub that
  follows each start. Until then it has only its CRC32C, which does not tell apart blocks that embed their own.
  A checksum page that has missed a write before format version 3 is found by a comparison with the peers, unless two replicas have it (known issue).
- A read fails with EIO only if a block is damaged or unreadable on all three
  replicas. The gateway retries it for 2 s first. While one of the three disks fails every read, it waits instead.

## P3: reads do not go back

- One gateway serves a volume at a time. A VM keeps it under P7. A
  plain NBD client keeps it only while it is connected and its gateway answers.
- A handover or takeover passes a volume on at once. Before its first
  write, the destination's reads keep P2 and P3 although the source is writing. If a source loses
  its quorum with overlapping writes in flight and cannot tell which of them the replicas have, as during an upgrade, it
  may close its clients' connections to keep P3.
- A write of a closed connection never replaces a write of a later connection. The client must close
  the old connection first (NBD). A proxy that stalls can delay that close (known issue).
- A write without a reply is executed again after a gateway restart. It never
  replaces a write that the guest submitted after its completion.

## P4: a lagging replica skips nothing

- Replay is possible only while a peer's journal still holds the entries and that peer has not
  restarted since it flushed them. At full load that is seconds, so a longer absence ends in a resync.
- Until the replica is current, new writes have two copies, and the volume stops if another node does.
- Writes do not wait for a slow or silent replica. At saturation, clients give up at most a fifth of their rate, so that a
  replica with 85% of its peers' rate or more stays current. One below two thirds costs them nothing.
- If a second node slows down while a replica is behind, writes wait until one of the two has caught up.
- A replica that has missed over 16 MiB of bulk writes may not catch up while they saturate its link.
- While the write rate exceeds a slower replica's, the volume is degraded. After 10 minutes the controller
  replaces it. If no other node can take it, many nodes are affected,
  or only the path from the gateway is slow, it keeps replaying or resyncing until the rate drops or
  is limited. That is a known issue.

## P5: a full journal delays writes

- The wait has no upper bound. A guest may have a timeout of its own.
- Two clients fail requests by themselves: Linux's NBD client with several connections, and an NBD disk under libvirt
  before 9.2 when its gateway restarts (known issues).

## P6: faults cost time, never a right answer

- A store id has one holder. It passes to another node only after a
  clean stop, or by `walbd node adopt`. A disk that starts on another node, or in another file, is
  unverified and forms no quorum with one peer alone, even if the other's disk was replaced
  (known issue).
- An old disk is recognized by the progress that its node published in etcd, once a second and at a
  clean stop, and by what it acknowledged to a writer. The writer's gateway keeps that in a file, and passes it to the other replicas once a second. Nothing is published while the node cannot
  reach etcd, and a restore of etcd takes that progress back.
- A disk that is rolled back in place looks like one after a power cut if no witness knows of a later state. So does
  the clone of a whole machine with its name and address. If the other copy of a write
  is then away for over 10 s, the write is lost (known issue). That copy is kept and reported when it
  returns, if it had learned of the commit.
- If the newest journal batch of a crashed store is damaged, its replicas are unverified and wait for their peers.
  A torn batch causes no wait. A sector that returns to its earlier content is such a rollback. So is damage to more than one block of a batch
  that was written before the format upgrade to format version 4.
- An uncommitted write that only one reachable replica has may have been acknowledged. If a block of it has more than one wrong byte, attaches
  wait for the missing replica or for `force-recover`, and `status` says why (known issue).
- The last step of a replacement needs a quorum of the old and of the new replicas. If the new replica
  and one other fail during that step, the volume is unavailable until one returns, or until
  `force-recover`, which keeps the higher log of the other two (known issue).
- Attached volumes work without etcd and the controller. Starting a node, attaching a volume and
  replacing a replica need etcd. An attach needs no controller, but a confined gateway's can wait for one after
  1,024 attaches that could not commit (known issue).
  So does any attach after two of the volume's stores have changed their addresses (known issue).
- A disk with foreign data, or with no intact superblock, is left alone until
  `walbd node format --force`.
- An old replica is kept until its replacement is complete. Only if no store has room otherwise, and the other two replicas
  are current and undamaged, does a repair overwrite a suspect replica or delete a former member.
  Without room even then, the volume stays on two replicas.
- A resync keeps its own copy of a block that is damaged on both peers if the copy matches a peer's salted hash. If both have lost
  that hash, or have only the CRC32C from before format version 3, the copy may be outdated, and the resync keeps it as
  doubtful until an operator decides. Before the format upgrade to format version 4, it stores the block as damaged.
- If a block is damaged on a resync's source and the third replica is away, the resync defers it. Reads of
  that block and a replacement of the third replica wait until it returns or the block is overwritten. If it is lost, force a recovery.
- The whole resync waits instead if the source has lost the block's checksum too, if the target's copy is damaged or has the same CRC32C, in the
  last steps of a replacement, or before format version 3. Without a second current replica, all requests wait meanwhile, and `status` says why
  (known issue).

## P7: one VM at a time

- The commands are `volume takeover`, `detach --force`, `delete --force` and `force-recover`. A dead host's volumes
  wait for one of them.
- It covers the clients that a gateway recognizes as VMs, and named attachments. It does not cover plain
  clients, and VMs behind one proxy count as one.
- A VM without the `dbus-vmstate` object is as safe, but cannot migrate or be restored.
- Under `handover start --unverified`, the operator vouches for the state of one incoming guest.
- An incoming QEMU may read an NBD disk before its guest's state has arrived, as it does for a qcow2 header. Those reads are not checked.
- An NBD VM that adds and removes a second disk of the volume while the first is disconnected counts as having unplugged it. The first
  returns only if the volume has had no other writer.
- Gateways enforce it. A modified gateway can ignore it for the volumes that it reaches.

## P8: a gateway reaches only its own volumes

- A trusted gateway, and one with a certificate of release 0.1, has every volume.
- A store that is cut off from etcd and from `cluster revoke` applies a revocation when it reconnects or restarts. A replica that was
  down applies the end of a grant when a controller or a writer reaches it (known issue).
- A gateway can read every volume's name, size and members in etcd, and a watch that it has open there
  outlasts its revocation (known issue). It can also slow a store down with requests.
- Nodes are trusted: a modified node can grant a volume to a gateway (limits).
