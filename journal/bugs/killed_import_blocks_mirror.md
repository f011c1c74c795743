# A killed import blocks every later one

Status: fixed

Found by a model that tested the operator's tools.

**Symptom.** An import was killed while it created its snapshot. The request stayed, and refused every later import and rollback.

**Cause.** Nothing ended the request of a snapshot whose command had died.

**Fix.** The end of an import's rollback removes its unfinished snapshot, and so does the next import. A controller ends any creation after 60 s: it confirms a
snapshot whose group has a confirmed member, and removes any other (`OperationFinisher`).

**Cost.** `--if-not-exists` takes a new snapshot if it comes more than a minute after the interruption.

**Test.** `RollbackTest.EndOfAnInterruptedImportRemovesItsUnfinishedSnapshot`, and `PausePointTest` (`*_Kill`).
