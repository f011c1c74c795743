# A damaged batch counted as torn if the next header was unreadable

Status: fixed

**Found by** a model that read the recovery code.

**Symptom.** With one journal batch damaged and the header of the next unreadable, a store opened at once without either batch, and
without a warning. Their writes had been acknowledged.

**Cause.** The search for a later header that proves a batch durable took an unreadable block for the absence of one.

**Fix.** If a batch was written at the position, an unreadable block where a later header may be counts like an unreadable block of the
batch itself. The store does not open while the node retries, and its replicas then become suspect. A bad sector after an intact last
batch is still ignored.

**Tests.** `UnreadableSuccessorTest`.
