# The CSI driver

## Choices

| Question | Choice | Rejected |
|---|---|---|
| Language | Python, on Debian's `grpcio`. It is off the data path | gRPC++ in `walbd`, which would add its libraries to every process |
| Messages | A table of the used fields' numbers, built into classes at start | The specification's `csi.proto`, which Debian does not package |
| An attachment's name | Random for each publication | The node's name. A node that was fenced, and gets the volume again later, could reconnect its old device with an outdated page cache |
| A clone of a volume | Snapshot, clone, flatten, and delete the snapshot | A thin clone. Kubernetes expects that the source can be deleted, and nobody would own the snapshot |
| Deleting a volume with snapshots | Refused | Passing it on: walbd would delete snapshots that Kubernetes still lists |
| A fenced device | Its I/O is failed once a read has stalled for 5 s and the replicas or a tombstone prove the fencing | The error codes of `volume map`, which [a loss of etcd causes too](bugs/etcd_loss_fails_pod_io.md) |
| Reserving a raw device's index | A read-only loop device on top of it | A descriptor in the driver or the keeper, which ends with their container. Indexes that are never reused, of which there are too few |

The driver lists neither volumes nor snapshots, which CSI allows.

## Runs with upstream's programs

CI cannot build these, so `tests/cluster/test_csi.py` has its own client. The node's side ran in an emulated guest with Linux 6.1, while other work kept the machine's load average between 90 and 150.

| Run | Result |
|---|---|
| csi-sanity (csi-test v5, specification 1.14), file system mode | 65 passed, none failed. 42 were skipped and 1 is pending upstream |
| The same in block mode, first run | 64 passed. In one, `volume map` did not get its connection to etcd within 3 s, and the driver answered `UNAVAILABLE`, which Kubernetes retries and csi-sanity does not |
| Block mode, second run | 65 passed, none failed |
| Kubernetes 1.34.3: API server, controller manager, and a kubelet on containerd 1.6.20, with upstream's provisioner, attacher and registrar | Two claims, one of them in block mode, were bound. A pod wrote to both. A second pod read the block volume and a clone of the other. All three were then detached and deleted |

In the last run the API server accepted `csi/kubernetes`, and the sidecars had only its `ClusterRole`. The driver and the sidecars ran as plain processes, and the sidecars were built from
upstream's latest source, not the tags that the manifests name. One `NodeStageVolume` exceeded the kubelet's 2 minutes. Its repetitions got `ABORTED` until it had finished, and the pod then started.

`csi/Containerfile` was built with Buildah 1.28, on a minimal Debian 12 from `debootstrap` in place of the published base image. The four controller tests of `test_csi.py` passed against
the driver in that image, with the arguments of the manifest. Those runs preceded the loop devices and overlays of `stacked_devices.py`, which only our own tests have run.

Not run: the node service in the image, the manifests' pods, the resizer and the snapshotter, two kubelets, and KubeVirt. The node test of `test_csi.py` also passed once with XFS. Our own tests cover expansion, snapshots, fencing and two attachments through CSI's calls.
