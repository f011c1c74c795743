# The NBD disk of a named attachment hangs after a migration under an unverified handover

Status: fixed

Found by a model that tested the store. No release had it.

**Symptom.** The migration completed, and no request of the destination did. The manual recommends that handover for a qcow2 image with lazy refcounts on QEMU 7.2.

**Cause.** The session holds requests from the token's arrival until it is told of the loaded guest. The handover admitted the guest without a check, and so without that call.

**Fix.** `VmRegistry::Attach` makes the call in that case too.

**Cost.** None.

**Test.** `test_destination_is_served_under_an_unverified_handover` in `tests/cluster/test_named_attachments.py`.
