# The CSI driver

## Choices

| Question | Choice | Rejected |
|---|---|---|
| Language | Python, on Debian's `grpcio`. It is off the data path | gRPC++ in `walbd`, which would add its libraries to every process |
| Messages | A table of the used fields' numbers, built into classes at start | The specification's `csi.proto`, which Debian does not package |
| An attachment's name | Random for each publication | The node's name. A node that was fenced, and gets the volume again later, could reconnect its old device with an outdated page cache |
| A clone of a volume | Snapshot, clone, flatten, and delete the snapshot | A thin clone. Kubernetes expects that the source can be deleted, and nobody would own the snapshot |
| Deleting a volume with snapshots | Refused | Passing it on: walbd would delete snapshots that Kubernetes still lists |
| A fenced device | Its I/O is failed once a read has stalled for 5 s and `volume map` reports the volume lost | Either sign alone. An outage stalls reads, and a loss of etcd hides volumes that still work |

The driver lists neither volumes nor snapshots, which CSI allows.
