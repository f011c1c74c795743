# A migration that spanned the switch from format version 1 lost its disk

Status: fixed

The bug needed a running cluster or a serving store below format version 3, which [no longer exist](../rolling-upgrade-floor.md).
The code and the tests that this file names were deleted with them.

Found by a model that tested clients (`migration_spans_switch`). The destination started before the switch, and was refused after it.

An NBD destination that had opened the volume without a record was listed as attached. After a restart of its gateway it could only resume a
record that had never named it. The list now marks such a disk, and it registers under the handover that it connected under.

A vhost-user migration without a handover, which is valid until the switch, is still refused if it ends after the switch. Its destination
looks like any guest that arrives without a handover, so admitting it would admit outdated ones. The refusal names the remedy: start a handover, and migrate again.

Tests: `test_destination_that_is_disconnected_at_the_switch_keeps_its_handover` and the expected failure
`test_migration_without_a_handover_spans_the_switch` in `tests/cluster/test_upgrade.py`.
