# A gateway restart forgets an unplug

Status: fixed

Found by a model that tested durability.

**Symptom.** A disk that is unplugged while etcd is down stays attached if the gateway then restarts. The
volume stays attached to a VM that has no such disk, and the next VM waits.

**Cause.** The pending unplug is only in memory, so the next gateway loads a live attachment from the list.

**Fix.** The list records the unplug when the release starts, and the next gateway resumes the release.

**Test.** `test_restarted_gateway_completes_a_pending_unplug` in `tests/cluster/test_vm_attachments.py`.
