# A reload closes the live reader of a named attachment

Status: partly fixed

Found by a model that tested virtual machines.

**Trigger.** Plain use: a `--live` reader beside a named attachment, and a reload.

**Symptom.** Start a VM with `--attachment`, connect to `NAME@live`, reload the gateway, and read. Expected: the read succeeds, as it does
beside a VM without a name. Observed: it fails with ECONNRESET, on either front end of the VM.

**Cause.** All saved connections are opened at once. `src/gateway/vm_registry.cc` first resumes the holder's session only for a VM process,
so the reader becomes a plain client, which the record refuses. `src/gateway/nbd/resumer.cc` does not retry.

**Related.** By reading, `volume map` and CSI volumes, which are named attachments.

**What remains.** Since [the gateway checks the guests of named attachments](../loaded-guests.md), it resumes their sessions too, and the
reader beside a VM stays connected. Beside any other client of a named attachment it is still closed, which the test shows.

**Attempts.** None for that case. An untried fix: resume the observers of a volume after its other connections.

**Test.** `tests/reproductions/vm/reload_closes_live_reader_of_named_attachment.py` is expected to fail.
