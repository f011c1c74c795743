# Raising the format version of a running cluster

## Problem

Release 0.1 decodes by position and refuses any other version, so one new field would have ended rolling
upgrades. It is also already deployed: whatever keeps it out after an upgrade has to be something that it
checks by itself. It checks `/walbd/cluster` only when it starts, the superblock when it opens a store,
and the version of a record that it is about to read or overwrite.

## Decisions

**One version for the cluster, not feature bits for each connection.** A replica can move to any store
and a volume to any gateway, so a stored field is safe only if every process keeps it. Bits would have
multiplied the mixed states to test and allowed nothing earlier.

**Only the superblock's envelope has the store's version.** Stamping batches and checkpoints too would
have made recovery accept two versions in one journal for no gain: the superblock already stops 0.1.

**A process that is down counts as old even if its record names the new release.** It may be on its way
back to 0.1, which passes its check of the cluster record long before it registers.

**The switch is one transaction with range comparisons.** Comparing each record does not fit etcd's 128
operations, and misses a new record. A counter that registrations increment does not work because 0.1
would not increment it.

**A new cluster is told from a lost etcd by its configuration.** Both are an empty etcd. The first plan
was to start every empty etcd at version 2, which would switch under running 0.1 nodes after a loss in
mid-upgrade. Starting at 1 and waiting would leave each new cluster without its protections for 10 s. So
`cluster init` and `dev up` write `initial_format_version`, which no 0.1 cluster has. Without the key the
switch waits one lease period without a registration, in which running processes reappear.

**A store of version 2 proves the switch.** After a restore, the ordinary rule would wait for a node that
is down while the stores already refuse version 1. A node therefore publishes its stores' versions, and
any controller raises the cluster on that evidence. It cannot be left to the leader, which may be a 0.1
controller that the restored etcd has admitted.

**The leader key moves.** A running 0.1 standby campaigns on `/walbd/leader` for ever. The switch puts a
value without a lease there, and later controllers elect on another key. Before the switch such a standby
shows only as a 5 s lease without a key. Giving new controllers 4 s leases would have told them apart, but
etcd rounds short leases up according to its election timeout; instead a new standby holds no such lease.

**A late 0.1 node is recorded as failed.** No transaction can stop a process that passed its check before
the switch from registering after it. Its record is rewritten with version 2, which 0.1 does not overwrite.

**Journal records and checkpoints grow by an escape.** A size on every record would cost bytes on each
write and change version 1's layout. A record with extensions starts with nine bytes that no plain record
can start with, and the test for extensions compiles away for a type that has none.

## What failed

Checking a node's record at every lease renewal, to notice a restore that caused no failed request,
raised an idle node's etcd requests from at most 19 a minute to 34. Only a record that has changed under
its lease can be older in a snapshot that has the lease, so only such a record is checked.

## Details as of release 0.4

### The format version

A cluster has one format version, for its messages, disks and etcd records.

| Release | Runs at versions | Opens data of versions | A new cluster starts at |
|---|---|---|--:|
| 0.1 | 1 | 1 | 1 |
| 0.2 | 1 and 2 | 1 and 2 | 2 |
| 0.3 | 1 to 3 | 1 to 3 | 3 |
| This one | 3 and 4 | 1 to 4 | 4 |

The version rises to 4 by itself, 10 s after the last process has this release. That is *the switch*.

| | Before the switch | After it |
|---|---|---|
| Stored data | Version 3 | Version 4 |
| The features that `status` lists as `Waiting` | Off. A command that needs one fails, and names what holds the switch back. | On |
| Going back to release 0.3 | Restart any process with it. | Not possible |
| Servers and commands of release 0.3 | They work. | They exit with an error and change nothing. Stores close the connections of those that are running. |

`walbd status` shows each process's release, and what the switch waits for:

```
Format:      version 3
Release:     0.3.0-dev: node2, gateway1 (down)
Release:     0.4.0-dev: controller0, node0, node1, gateway0
Upgrade:     version 4 waits because
             node node2 runs release 0.3.0-dev (restart it with this release)
             gateway gateway1 is down (start it with this release, or run `walbd gateway remove gateway1`)
Waiting:     VM migration with attachment records, detection of a damaged last journal batch, detection of a restored catalog
```

A process that is down holds the switch back, whichever release it ran last, until it is started or
removed with `node remove`, `gateway remove` or `controller remove`. A removed gateway needs a new
certificate to return. To keep a downgrade possible, leave one gateway or controller at release 0.3.

### Special cases

| Case | Result |
|---|---|
| A `volume import` or `export` of an earlier release runs during the switch | It waits and logs the refusal. Interrupt it, delete an incomplete volume, and run it again with this release. |
| A node of an earlier release that was removed while it was cut off returns | Its stores count as failed until it is restarted with this release. |
| A node is cut off from etcd during the switch | Its stores serve at version 3, and switch when it reconnects. |
| etcd is lost during the upgrade | It starts again at the version that the cluster was created with, and at least at 3. Running processes register again and hold the switch back as before. One that is down is forgotten. |
| etcd is lost after the switch, or restored from before it | A controller or `catalog rebuild` returns it to the stores' version as soon as one node has registered. The stores refuse the earlier release throughout. |
