# An import changes the identity of an existing snapshot

Status: fixed

Found by a model that tested the operator's tools.

**Symptom.** A snapshot was backed up, and then became the base of an imported difference. The volume's later backups could not be restored on top of the first.

**Cause.** The import replaced the snapshot's content id with that of the difference's base.

**Fix.** An existing snapshot keeps its content id, and gets the digest that the import has verified.

**Cost.** A second difference from that base reads the snapshot again.

**Test.** `test_difference_keeps_the_identity_of_a_base_that_was_backed_up`.
