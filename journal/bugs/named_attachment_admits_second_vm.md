# Two VMs write through one named attachment

Status: fixed

Found by a model that tested the store, on release 0.4.0.

**Symptom.** Two QEMUs with the same export name closed each other's connection at each request, and every write of both was acknowledged.

**Cause.** The newest connection of a name always replaced the previous one, also that of another process.

**Fix.** A writable attachment belongs to the first VM that opens it, until that VM exits or unplugs the disk. The VM's file keeps that across restarts of the gateway.
Two clients on TCP with one name still cannot be told from a reconnect.

**Cost.** A migration within one host needs a second attachment, as the manual has always said.

**Test.** `test_second_vm_with_the_same_attachment_is_refused` in `tests/cluster/test_named_attachments.py`, and
`VmNamedAttachmentTest.NameAdmitsOneWritingVmUntilItExits`.
