# A volume that needs a layout update in every survey is rebuilt last

Status: fixed

Found by a model that tested [the fix that runs such updates without a repair slot](record_update_waits_for_repairs.md). No release had it.

**Symptom.** A shared read-only volume has an unsettled handover, and a disk is replaced while the repair slots are full. That volume's rebuild starts
after every other, whatever its rank.

**Cause.** The layout update removed the volume from the queue until the next survey, which planned the same update. So it was never queued when a slot was released.

**Fix.** The entry stays in the queue during the update, and a failed update no longer delays the repair.

**Test.** `tests/cluster/test_repair_queue_rank.py`.
