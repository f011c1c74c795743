# A gateway that has missed a post-copy uses missing pages

Status: fixed

Found by a model, before release 0.4.0.

**Symptom.** A vhost-user request stored zeros in place of a page that had not arrived. The destination's gateway had been down from before the migration until after its
switchover, and `/proc` showed it neither QEMU's file descriptors nor thread names.

**Cause.** Such a gateway [does not offer post-copy](../post-copy.md), but QEMU 10 asks only the back ends that are connected, and tells a later connection nothing.

**Fix.** The gateway refuses the first handshake of an incoming QEMU whose post-copy it could not detect, and names `-name debug-threads=on`. A named attachment of a
process that `/proc` hides entirely is not covered.

**Cost.** Such a QEMU cannot receive a pre-copy or a restore either. libvirt and `attach-args --memory` add the option, and QEMU 11 always names its threads.

**Test.** `test_destination_whose_post_copy_would_be_hidden_does_not_start` in `tests/cluster/test_vm_post_copy.py`.
