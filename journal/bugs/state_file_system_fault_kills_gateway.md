# A fault of the state directory killed the gateway

Status: fixed

Found by a model that tested VMs.

**Symptom.** The gateway died of SIGBUS at the next write once the btrfs of its `state_directory` was full, or an XFS there had shut down.

**Cause.** The file of commits is written through a shared mapping, and allocated space does not prevent a fault on those file systems.

**Fix.** The file uses the fault handler of the mappings of guest memory. The witnesses stay in memory, the gateway logs and counts the failure, and it stores them again once the file system accepts them. That also covers a file that could not be created at the start.

**Cost.** A gateway that restarts during the fault has the older witnesses only.

**Test.** `WitnessFileTest.WitnessesOutlastAFaultOfTheMapping`.
