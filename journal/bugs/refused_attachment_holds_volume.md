# A refused attachment holds its volume

Status: fixed

Found by a model that tested the API and its connectors.

**Symptom.** A PUT of an attachment on a volume with 32 grants returned 507, and the attachment existed. A concurrent rename or deletion had the same effect.

**Cause.** The attachment was recorded before the grant, and stayed if that was refused.

**Fix.** The limit is checked first. After another final error, the request removes an attachment that it has created, unless the gateway has a grant by then,
because a repetition may have returned it. If the attachment stays, the error is `unavailable`.

**Cost.** None.

**Test.** `test_attachment_beyond_the_limit_of_grants_holds_nothing`.
