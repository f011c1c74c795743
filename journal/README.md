# Journal

Each file records one design decision: the problem, the options with their numbers, what failed, and the choice. A file
describes the code of its time, and [the manual](../README.md#documentation) describes the present. [bugs/](bugs) has one file for
each bug, and [known issues](../README.md#known-issues) lists the open ones.

## Foundations

- [Who orders the log](who-orders-the-log.md)
- [What other journaling stores do, and what we took from them](other-journaling-stores.md)
- [The baseline](baseline.md)
- [The roofline of a write](roofline.md)
- [The rare cases of each promise](promise-edge-cases.md)

## Store

- [The journal's format](journal-format.md)
- [Telling a torn journal batch from a damaged one](journal-stamps.md)
- [Shards on disk](shard-format.md)
- [Shards in the node: routing, threads and moves](shards.md)
- [No moves between shards while a store serves](shard-moves.md)
- [The slowest 1% of writes: threads, polling and iterations](tail-latency.md)
- [Where block checksums are kept](checksums.md)
- [The order of flushing](flush-order.md)
- [The flusher's window](flush-window.md)
- [The rate of an unsplit store](unsplit-store.md)
- [Why uncommitted entries are spilled](spill.md)
- [The throttle](throttle.md)
- [One node with 200 full volumes](full-node.md)
- [A full node at 150,000 writes/s](compaction-pacing.md)
- [Sparse store files](sparse-files.md)
- [Discards on a full overcommitted store](full-store-discards.md)
- [Device I/O: io_uring for disks, system calls for tmpfs](device-io.md)
- [The latency of a write on block devices](block-device-latency.md)
- [The store's thread: cost per write, long steps and restart](store-latency.md)
- [The node's cost for each write](node-write-path.md)
- [Erasing foreign signatures](foreign-signatures.md)
- [Rebuilding a store that cannot be opened](damaged-store-rebuild.md)
- [Snapshots by copy-on-write in the flusher](snapshots.md)
- [Clones that the stores do not know of, and rollback as a client](clones.md)

## Replication and repair

- [When commit marks leave](commit-marks.md)
- [Delaying the third copy](third-copy.md)
- [A saturated fleet: batches under overload](saturated-fleet.md)
- [What to do about a slow third replica](slow-replica.md)
- [Small requests beside bulk data](bulk-fairness.md)
- [A database's log beside its checkpoints](database-logs.md)
- [One volume's rate: sends on several threads](parallel-sends.md)
- [A resync whose source has damaged blocks](resync-from-damaged-source.md)
- [How the controller replaces and deletes replicas](repair-and-deletion.md)
- [Moving intact replicas: drains, rebalancing and maintenance](moving-replicas.md)
- [One budget for background work](repair-budget.md)
- [Repairs that end at any size](repair-progress.md)
- [The replay](replay.md)
- [A resync that keeps its progress, and flapping nodes](resync-progress.md)
- [A resync that keeps its snapshots](snapshot-resync.md)
- [One holder for a store id](store-holders.md)
- [Which replica a forced recovery keeps](forced-recovery.md)

## Attachments and front ends

- [A guest carries its volume's version](guest-versions.md)
- [Every loaded guest is compared with the record](loaded-guests.md)
- [Process files and the relay's protocol](process-files.md)
- [The relay between QEMU and the gateway](vmstate-relay.md)
- [Post-copy with a vhost-user disk](post-copy.md)
- [Porting the tests of VMs to versions and holders](vm-test-port.md)
- [The vhost-user back end](vhost-user.md)
- [The NBD server's options, limits and deviations](nbd-protocol.md)
- [Keeping an old NBD connection's writes from landing after a reconnect](nbd-reconnect.md)
- [Restarting a gateway without closing its clients' sockets](gateway-restart.md)
- [Writes that are executed twice](resubmitted-writes.md)
- [Guests on current QEMU, under UEFI and across a host's shutdown](qemu-versions.md)
- [Importing images that are not raw](image-conversion.md)

## Replaced designs of attachments

- [Where a VM's attachment is recorded](ownership-record.md)
- [Telling VMs apart, and knowing when one is gone](vm-identity.md)
- [Handing a volume over between gateways, and telling gateways of changes](handover.md)

## Control plane

- [Noticing that etcd has gone back](catalog-epoch.md)
- [Names, ids and missing records](names-and-ids.md)
- [One library of administrative operations](admin-operations.md)
- [Commands that run late](late-commands.md)
- [The contract for programs, and the REST API](rest-api.md)
- [A block device on a host](host-devices.md)
- [The CSI driver](csi-driver.md)
- [Rebuilding volume records from the stores](catalog-rebuild.md)
- [A restore of etcd can give a layout two successors](layout-forks.md)
- [A change of settings starts no epoch](settings-and-membership.md)
- [Keeping the control plane cheap at 600 nodes and 40,000 volumes](control-plane-scale.md)
- [Attaching 40,000 volumes at once](attach-storms.md)
- [The CPU time of an idle fleet](idle-cost.md)
- [What `status` cannot see in one sample](status-accuracy.md)
- [Metrics and the live view](observability.md)
- [Tracking the processes of a local cluster](local-cluster-processes.md)
- [Deploying from one inventory](inventory.md)

## Formats and upgrades

- [Records that can grow](extensible-records.md)
- [Raising the format version of a running cluster](format-switch.md)
- [A cluster runs only from format version 3 on](rolling-upgrade-floor.md)

## Security

- [Identities, handshakes and etcd's access control](tls-authentication.md)
- [Encrypting the write path](tls-data-path.md)
- [Signed layouts](layout-signatures.md)
- [Confined gateways and revocation](gateway-confinement.md)

## Speed

- [The first measurement of the fleet load](fleet-load.md)
- [Tuning the write path](write-path-tuning.md)
- [Polling before sleeping](adaptive-polling.md)
- [Socket I/O: epoll and direct system calls](socket-io.md)
- [Replies before background work](iteration-order.md)
- [How connections reach a volume's thread](gateway-threads.md)
- [Several threads for one device](device-threads.md)
- [When loops share a thread](thread-pool.md)
- [The gateway's cost for each request](gateway-write-path.md)
- [What limits a store on tmpfs](copy-limit.md)
- [What the correctness fixes after release 0.2 cost](cost-of-fixes.md)
- [The first runs on separate machines](separate-machines.md)
- [Where the time goes at full size](where-the-time-goes.md)
- [Scaling with real data and load](scaling-with-data.md)
- [The load generator](load-generator.md)
- [The method of each benchmark row](benchmark-rows.md)

## Measurements

- [Release 0.4 and e83ea482](measurements/block-devices-and-database-logs.md)
- [The runs of release 0.4](measurements/release-0.4.md)
- [Development builds, release 0.1 and Ceph](measurements/development-builds.md)
- [A fleet on one machine](measurements/fleet.md)
- [Release 0.1 on 3 to 600 machines](measurements/scale-out.md)
- [One store without a network, and one full node](measurements/store-benchmark.md)

## Testing

- [A seeded simulator for the whole cluster](simulator.md)
- [The black-box fault suite](black-box-fault-suite.md)
- [An independent check of the promises](promise-check.md)
- [Fuzzing past checksums and handshakes](fuzzing.md)
- [Unit tests that failed now and then](unit-test-races.md)
- [The test suite's time](test-suite-time.md)
