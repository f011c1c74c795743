# A change of the nodes' records crashed the controller during a repair

Status: fixed

Found by the simulator. No release had it.

**Symptom.** The controller ended with a segmentation fault in `PlanAddressUpdate`, while a volume had an unsettled handover.

**Cause.** The repair assessed the volume, waited for the gateways' records, and then planned with the cache's newer topology. That one
no longer listed the store of a member that had answered.

**Fix.** The repair assesses the volume after that wait, and plans with the same topology.

**Test.** Seed 3031031 with `--crc-collisions`, in `RandomRunTest.SeedsThatHaveFailedPass`. There is no directed scenario, so a later
change to the order of events can end that coverage.
