# A dirty-rate measurement fenced the destination

Status: fixed

Found by a model that tested virtual machines (`dirty_rate_measurement_fences_destination`). After `calc-dirty-rate`, the guest's next
write fenced the waiting destination, and the migration then left no VM with the disk.

The end of the dirty log counted as a switchover. Now only queues that stop while the log is on do.

Test: `test_dirty_rate_measurement_is_no_switchover` in `tests/cluster/test_vm_switchover.py`.
