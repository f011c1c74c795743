# A resend reverted a sector that a handover's destination had read

Status: fixed

Found by a model that checked histories and by one that tested NBD.

**Symptom.** The destination read a sector's new value, and after two faults of the source its old one.

**Cause.** Two writes to different sectors of a block become two whole-block entries, and the first lacks the second's bytes.
The destination's maintenance writer committed both. The source then resent them, and died between the two.

**Fix.** A source does not resend overlapping entries after another writer's epoch, if one of them is such a patch and a handover
may have been open. It ends its session instead. The cost: its client reconnects and resends its own requests.

**Test.** `HandoverTest.P3SourceDoesNotResendPatchesThatTheDestinationMayHaveRead`.
