# A second attempt to restore a VM never got its disk

Status: fixed

Found by a model that tested libvirt hosts (`restore_retry_loses_disk`). After a failed `virsh restore`, the retry under the same handover waited for good.

To exclude plain clients, a vhost-user destination without a source took the volume at its handshake, which completed the handover. Its registration now
fences them instead, so the handover completes only with a write or its end.

The same cause ended the source's grant after a cancelled migration (`handover_end_leaves_wrong_grants`).

Test: `test_failed_restore_is_retried_under_the_same_handover` in `tests/cluster/test_vm_handover.py`.
