# Two VMs write through one named attachment

Status: fixed

Found by a model that tested the store, on release 0.4.0.

**Symptom.** Two QEMUs with the same export name closed each other's connection at each request, and every write of both was acknowledged.

**Cause.** The newest connection of a name always replaced the previous one, also that of another process.

**Fix.** A writable attachment belongs to the first VM that opens it, until that VM exits or unplugs the disk. The VM's file keeps that across restarts of the gateway.

**Cost.** A migration within one host needs a second attachment, as the manual has always said.

**Test.** `test_second_vm_with_the_same_attachment_is_refused` in `tests/cluster/test_named_attachments.py`, and
`VmNamedAttachmentTest.NameAdmitsOneWritingVmUntilItExits`.

**What remains.** Two TCP clients with one name both write. A probe of the older connection would tell them from a reconnect, but a [stalled proxy](known40_old_connection.md) answers that probe too, and its client's
reconnect must be served. The peer's address would separate only clients that share neither a host nor a proxy, and was not tried. `test_two_vms_on_tcp_do_not_both_write_through_one_attachment` in `tests/cluster/test_indistinguishable_clients.py` is expected to fail.
