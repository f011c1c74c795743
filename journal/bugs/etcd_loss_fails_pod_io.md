# A loss of etcd fails a pod's I/O

Status: fixed

Found by a model that tested the store, on release 0.4.0.

**Symptom.** While etcd was empty, the CSI driver removed a healthy device whose probe had waited 5 s behind a rate limit.

**Cause.** The driver took three error codes of `volume map` for proof of fencing. An empty etcd, a lost record and a concurrent command return them too.

**Fix.** The driver runs `unmap --force --if-fenced`, which decides in one function, `IsAttachmentFenced`, by the volume's id. Proof is a tombstone, a quorum of
replicas without the attachment, or a quorum that hides the volume from a gateway whose grant has ended.

**Cost.** A node that returns after its volume's tombstone was trimmed needs an operator's `unmap --force`.

**Test.** `test_only_replicas_or_a_tombstone_prove_fencing` in `tests/cluster/test_host_device.py`.
