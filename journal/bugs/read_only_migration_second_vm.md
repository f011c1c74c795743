# A second VM displaced a migrated VM from its read-only disk

Status: fixed

Found by a model that tested deployments (`read_only_migration_second_vm`), and by one that tested NBD (`read_only_client_in_standby`). Between
the source's exit and `handover end`, and after a takeover, a writer attached beside a read-only client. The reader was disconnected, or read the changed data.

A read-only session in standby has neither a record nor a claim.

- It now stops, before any further read, when another writer has attached.
- Once the handover is complete, it attaches like any reader, which excludes writers.
- The gateway refuses other VMs while a read-only VM is the connected destination.
- The record notes that a read-only VM has attached since the last writer. An open handover then admits no plain writer on any gateway.

Claiming the volume whenever no source is connected was rejected: a restart of the source's gateway would take the disk from the running source.

Cost: after a read-only VM has used a volume, a plain client cannot write it under a handover. It can after `handover end` or a takeover.

Tests: `tests/cluster/test_vm_read_only_handover.py`.
