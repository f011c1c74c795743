# A VM that had arrived by a migration reported no switchover

Status: fixed

Found by a model that tested virtual machines (`second_migration_has_two_writers`). At a vhost-user VM's second migration, the resumed
source and the destination both wrote.

The device kept the `is_attachment_recorded` of its first attach, which is false for a destination. So it applied the rule for volumes
without a record, and closed its session at the switchover, before the report had committed. The connection now asks its export
at the time of the stop.

Test: `test_source_that_arrived_by_a_migration_reports_its_switchover` in `tests/cluster/test_vm_switchover.py`.
