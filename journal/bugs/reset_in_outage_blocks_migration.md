# A device reset during a gateway outage blocks migrations

Status: open

Found by a model that ported the tests of migrations. Release 0.3 migrated such a guest.

**Symptom.** A guest resets its vhost-user device while the gateway is down, and does not start it again, as when it has unbound the driver.
Each migration or save then fails with "QEMU has not stopped the queues", and the guest keeps running.

**Cause.** The gateway's process file still says that the queues run. A reconnect that starts no queue does not prove that they have stopped:
QEMU 7.2 can reconnect without any message.

**What to do.** Let the guest start its driver.

**Test.** `test_guest_without_a_driver_migrates_after_an_outage` in `tests/cluster/test_vm_migration_faults.py`, which is expected to fail.
