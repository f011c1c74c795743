# A disk that is plugged into a migrated VM has no holder

Status: fixed

Found by a model that tested the store, on release 0.4.0.

**Symptom.** A VM that had migrated before it got the `dbus-vmstate` object read a hot-plugged volume while a second VM wrote it. Its own writes waited for good.

**Cause.** `-incoming` stays in the command line, and only a token ended the process's incoming state.

**Fix.** A process that got the object through its monitor is no destination, which the relay already assumed. Nor is one whose guest has started a vhost-user queue. A VM
with only NBD disks that has the object in its command line, and whose guest arrived without a token, [still counts as incoming](state_without_version_is_served.md).

**Cost.** A destination must have the object in its command line, as `attach-args` and the libvirt hook give it.

**Test.** `VmMigrationTest.ProcessThatGotTheObjectAfterItsArrivalJoinsAtAHotPlug`.
`test_disk_that_is_plugged_after_an_arrival_without_a_token_has_a_holder` in `tests/cluster/test_indistinguishable_clients.py` has the remaining case, and is expected to fail.
