# A VM that is older than the gateway cannot attach a written volume

Status: open

Found by a model that tested virtual machines.

**Trigger.** Plain use: walbd is installed on a host whose VMs already run, which is the premise of `docs/leaving-ceph.md`.

**Symptom.** Start a VM, and then the gateway for the first time. Mirror a disk into a new volume, cancel the job ("The way back"), and
start it again. Also hot-plug a written volume on vhost-user. Expected: both work. Observed: the second copy is refused with "gateway has
lost its state of this VM ...; stop the VM and start it again", although only this VM has written the volume. The vhost-user plug succeeds,
and its requests wait forever.

**Cause.** `src/gateway/vm_registry_processes.cc` sets `has_lost_disks` for the life of the process. `src/gateway/vm_registry.cc` makes each
new disk `kLostNamedById`, which `src/writer/ownership_policy.cc` refuses on any written volume.

**Related.** By reading, the same holds for every later hot plug after a loss of the process files.

**Attempts.** None. An untried fix: tell a first start from lost files by the gateway's record in etcd. A vhost-user device that asks for
its size is new in any case.

**Test.** `tests/reproductions/vm/vm_older_than_gateway_cannot_attach.py` is expected to fail.
