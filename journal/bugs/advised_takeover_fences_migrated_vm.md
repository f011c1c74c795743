# The advised takeover fenced the migrated VM

Status: fixed

Found by a model that tested virtual machines (`advised_takeover_fences_migrated_vm`). `handover end` advised a takeover, the destination
wrote before that ran, and the takeover fenced the only running VM.

A takeover kept the VM at its gateway only while that was still the destination. It now also keeps one that has the volume there under the open,
completed handover, and prints a note.

Cost: fencing that VM needs `handover end` first.

Test: `test_takeover_keeps_a_destination_that_has_just_got_the_volume` in `tests/cluster/test_vm_switchover.py`.
