# A VM that did not unplug its disk loses its volume

Status: partly fixed

Found by the models that built and checked walbd, and recorded in its manual or journal.

**Symptom.** A paused VM whose vhost-user socket stays closed for 3 s, or an NBD VM that removes a second disk
of a disconnected volume, counts as having unplugged it. The volume becomes free without an operator's
command. The VM gets it back only if nothing else has written it.

**Cause.** Neither protocol has a message for an unplug, so the gateway infers one from a closed connection.

**Fix.** Three fixes were [rejected](../vm-identity.md).

**What remains.** With [versions and holders](../guest-versions.md), no timeout ends an attachment, so the paused vhost-user VM keeps its
volume. The removal of a second NBD node still looks like an unplug. Release 0.3 counted the nodes that it had seen connected together, and kept
the attachment until the last one was removed. A disk now has one connection, so that case is a regression. The remaining node never writes
after another writer.

**Tests.** `test_paused_vm_whose_socket_stays_closed_keeps_its_volume` in `tests/cluster/test_vm_attachments.py`, and
`test_removal_of_a_second_node_keeps_the_attachment` and `test_attachment_ends_only_with_the_last_of_two_disks_of_one_volume` in
`tests/cluster/test_vm_hot_plug.py`, which are expected to fail.
