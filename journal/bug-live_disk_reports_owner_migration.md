# The steps of a `--live` vhost-user disk count as its owner's migration

Status: open

Found by a model that tested clients.

**Symptom.** A second VM, the observer, reads a volume by a `--live` vhost-user disk, and the volume's owner has an open handover. No fault is needed.

- The observer is saved while the owner's destination waits. The owner's next write fences that destination, so the migrated guest has no disk. The owner may be on either front end.
- The observer starts between a vhost-user owner's switchover and the destination's first write. That fences the destination too.
- An NBD owner has migrated, resumed and written, and the observer is then saved. The outdated destination's first write does not wait, and takes the volume from the running source.

Release 0.2 has the first case, at least on vhost-user. By reading, a migration of the observer acts like its save, and its start also clears the owner's mark of an unsynced log.

**Cause.** An observer's connection joins the owner's session. `vhost_user::Connection::UpdateMigrationStep` reports its queues' starts and stops, and
`RestrictedVolume::ClientView::ReportMigrationStep` passes them to the owner's writer, which records them as the source's.

**Fix.** No fix has been tried yet. `Export::AddConnection` knows `is_observer`, so the view could drop that connection's reports.

**Test.** `tests/cluster/test_live_disk_in_migration.py`. Its triggers are expected to fail.
