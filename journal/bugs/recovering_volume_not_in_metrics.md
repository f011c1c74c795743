# The metrics omitted a volume in a forced recovery

Status: fixed

**Found by** a model that tested upgrades and maintenance.

**Symptom.** After an interrupted `force-recover`, the series behind `WalbdVolumeUnavailable` and `WalbdSingleCopy` fell to 0.

**Cause.** The controller's summary counted only `active` records.

**Fix.** It counts `recovering` ones too, as `status` does.

**Cost.** None.

**Test.** `NodeAdminTest.ControllerCountsAVolumeInAForcedRecoveryAsUnavailable`.
