# A second VM displaced a migrated VM from its read-only disk

Status: partly fixed

Found by a model that tested deployments (`read_only_migration_second_vm`), and by one that tested NBD (`read_only_client_in_standby`). Between
the source's exit and `handover end`, and after a takeover, a writer attached beside a read-only client. The reader was disconnected, or read the changed data.

A read-only session in standby has neither a record nor a claim.

- It now stops, before any further read, when another writer has attached.
- Once the handover is complete, it attaches like any reader, which excludes writers.
- The gateway refuses other VMs while a read-only VM is the connected destination.

A client on another gateway can still write before `handover end`, and the read-only VM then loses its disk. Claiming the volume whenever no source is
connected was rejected: a restart of the source's gateway would take the disk from the running source. The remaining fix is to record read-only VMs
on the replicas.

Tests: `tests/cluster/test_vm_read_only_handover.py`. Its expected failure shows what remains.
