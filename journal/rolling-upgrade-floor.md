# A cluster runs only from format version 3 on

## The problem

Release 0.3 ran beside 0.1 and 0.2, in any mix. About 360 lines in 108 source files named a version or a release, 18 files of cluster
tests served nothing else, and CI built both old executables. Nine of the 93 known issues existed only in a mixed cluster, one of them with
two writers: a store that stayed at version 1, for lack of space or of etcd, could not keep an attachment record that its peers relied on.
Each fix had added a state (a store that is outdated, a switch that is blocked, a writer that holds its writes) and uncovered another case.

## Options

| Option | Result |
|---|---|
| Keep every mix | Version 4 would have multiplied the cases again: three old releases, and stores at four versions in one volume. |
| Upgrade only a stopped cluster | The least code, but every upgrade is an outage of all VMs. |
| Roll only from the previous release, and convert older data while stopped | Chosen. One switch remains, from 3 to 4. |

## The design

Two facts replace the branches: **a running cluster has at least version 3, and so has a serving store.**

- `ConvertStoppedCluster` raises etcd to 3 in one transaction, which compares the lease keys of all processes and the leader key. A controller
  of 0.1 does not register, so only the leader key shows it. Its standbys are not counted any more, which took one etcd request for each lease:
  the conversion overwrites the key on which they compete.
- Only a controller converts. A conversion by any command was rejected, because `walbd status` would then end the way back.
- A refused server waits for two lease periods before it exits, because the leases of killed processes are indistinguishable from running ones.
- The conversion goes to 3 and not to 4. The ordinary switch follows, with its check that every registered process has the new release.
- A store raises its version when it opens. Without space, `StoreHost` reports it and waits, so no request ever sees a lower version.

Version 4 also adds required features, so that the next addition needs no switch of the whole cluster. They are stored as names and not as bits, because
a program cannot name a bit that it does not know. Only the refusal has to exist before the first feature does. `Hello` has no list yet: an absent
extension already means that the client supports none.

## What was kept

- Every decoder, and the recovery of batches without hashes or parity.
- The store's writing of versions 1 and 2. A store on a full file system still journals its boot record at its old version. The unit
  tests of CRC32C blocks, of read errors, of resumed compactions and of the split into shards create their old stores that way, for many
  seeds and with faults, which fixtures cannot replace. Only they reach the entries without hashes (`WritePayloadThenHeader`).
- The record versions 1 and 2 in etcd. Release 0.3 writes them too, for records without later fields.
- The admission of a store whose last holder ran 0.1, and the socket links without a volume id, which old VM definitions name.
- The gateway certificates of 0.1. A cluster of 0.3 may use them, so refusing them would break a rolling upgrade.

## Tests

The tests that ran 0.1 to create data load its fixture instead. `tests/cluster/test_conversion.py` has release 0.3 run that fixture at version 1,
for the refusals. `tests/unit/store/conversion_test.cc` cuts the power at each write of the conversion of six stores.
