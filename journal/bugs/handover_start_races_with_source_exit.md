# `handover start` advises fencing the only VM

Status: fixed

Found by a model that tested the store.

**Symptom.** A VM migrates, `handover end` runs while both QEMUs exist, and the source exits. A `handover start` right after that can fail with
"still has ... as the destination of an ended handover; stop that VM or its source, or run `walbd volume detach --force`". That VM is
the only one left.

**Cause.** The source's gateway has not yet ended the attachment. `StartHandover` judges one inspection of the record, whereas
`EndHandover` and `DetachWithoutForce` first call `WaitForRelease`.

**Fix.** After a conflict, `StartHandover` calls `WaitForRelease`, which takes up to 2 s, and tries once more.

**Test.** `test_handover_starts_after_the_source_has_exited` in `tests/cluster/test_handover_edge_cases.py`.
