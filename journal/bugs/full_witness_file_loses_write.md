# A full file of commits lost the evidence of a write

Status: fixed

Found by a model that checked recorded histories.

**Symptom.** A gateway's 4,097th volume had no witness, without a message, so a disk that was rolled back served an old block.

**Cause.** The file had 4,096 slots. A further volume got none, or took that of a detached volume.

**Fix.** The file grows. An attached volume always has a slot, and a detached one loses it only beyond 65,536 volumes, with a warning. Release 0.4 reads the first 4,096 slots of such a file.

**Cost.** Up to 32 MiB of file and 53 MiB of memory, beyond the attached volumes.

**Test.** `WitnessFileTest.FileGrowsWhileAllSlotsAreInUse`.
