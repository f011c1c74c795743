# The steps of a `--live` vhost-user disk count as its owner's migration

Status: fixed

Found by a model that tested clients.

**Symptom.** A second VM, the observer, reads a volume by a `--live` vhost-user disk, and the volume's owner has an open handover. No fault is needed.

- The observer is saved while the owner's destination waits. The owner's next write fences that destination, so the migrated guest has no disk. The owner may be on either front end.
- The observer starts between a vhost-user owner's switchover and the destination's first write. That fences the destination too.
- An NBD owner has migrated, resumed and written, and the observer is then saved. The outdated destination's first write does not wait, and takes the volume from the running source.

Release 0.2 has the first case, at least on vhost-user. By reading, a migration of the observer acts like its save, and its start also clears the owner's mark of an unsynced log.

**Cause.** An observer's connection joins the owner's session. `vhost_user::Connection::UpdateMigrationStep` reports its queues' starts and stops, and
`RestrictedVolume::ClientView::ReportMigrationStep` passes them to the owner's writer, which records them as the source's.

**Fix.** The view of an observer's connection drops its reports.

**Cost.** None is known. By reading, an observer's switchover still [suspends the volume's rate limits](rate_limit_extends_downtime.md) until its
requests have completed. That stays: they share one queue with the owner's, so the limit would extend the observer's downtime, and the buckets keep the cost as debt.

**Test.** `tests/cluster/test_live_disk_in_migration.py`.
