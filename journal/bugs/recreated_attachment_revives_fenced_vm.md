# A fenced VM writes again when its attachment's name is reused

Status: fixed

Found by a model that tested the store, on release 0.4.0.

**Symptom.** After `attachment delete`, another VM's write and `attachment create` of the same name, the fenced VM's waiting write was acknowledged and replaced the newer
data.

**Cause.** Only a session remembered the attachment's id, and a reconnect starts a new session.

**Fix.** The VM's file records the id at the first open. For a client without a known process, the NBD export names that walbd prints end with the id, from format version
5. An export name without the id still works, and cannot protect such a client.

**Cost.** A stored URI stops working when its attachment is created again. Printing one inspects the volume's replicas.

**Test.** `test_fenced_vm_does_not_return_under_a_later_attachment_of_its_name` and `test_uri_does_not_reach_a_later_attachment_of_its_name` in
`tests/cluster/test_named_attachments.py`.

**What remains.** Without the id, a fenced TCP client's reconnect has the same bytes as the first connection of the later attachment's client, which release 0.4 documents.
`test_fenced_vm_on_tcp_without_an_id_does_not_reach_a_later_attachment` in `tests/cluster/test_indistinguishable_clients.py` is expected to fail.
