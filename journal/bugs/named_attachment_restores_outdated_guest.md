# A guest with a named attachment is restored after another writer

Status: fixed

Found by a model that tested the store, on release 0.4.0.

**Symptom.** The restore succeeded, and the outdated guest read and wrote the volume.

**Cause.** The gateway recorded no disk for a named attachment, so the token omitted it.

**Fix.** A VM whose process the gateway knows has that disk in its file and its token, and the load is compared like any other ([design](../loaded-guests.md)). A
successor that has loaded a guest stops being one, so a write of its resumed predecessor fences it. A guest on TCP, a state without the object, and one of release 0.4
remain the orchestrator's responsibility.

**Cost.** A save needs the source's gateway, and a quorum if the disk has no session. After a migration that fails past the switchover, the destination's attachment must
be created again.

**Test.** `test_guest_is_restored_only_if_no_other_client_has_written` and `test_write_of_a_resumed_source_fences_its_successor` in
`tests/cluster/test_named_attachments.py`, and `VmNamedAttachmentTest`.
