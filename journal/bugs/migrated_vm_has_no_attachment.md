# A migration in an outage leaves the guest's volumes without a holder

Status: fixed

Found by a model that tested the store, on release 0.4.0.

**Symptom.** With the destination's gateway down, the migration completed and the source exited. `volume delete` and a second VM then took the running guest's volumes.

**Cause.** The relay and the gateway both answered `Load` with success when the join had not finished.

**Fix.** `Load` succeeds only once the guest holds its volumes, and fails after 20 s. The source then keeps running. Post-copy is the exception, because a failed `Load`
loses the guest there. Its source holds the volumes until the migration ends, so the bug remains for an outage that outlasts a whole post-copy.

**Cost.** The guest is stopped for up to 20 s of such an outage. The relay recognizes post-copy by QEMU's thread names, so without them an outage of 20 s at the
switchover loses the guest.

**Test.** `test_migration_fails_if_the_destination_cannot_hold_the_volume` and `test_switchover_waits_for_the_end_of_an_outage_at_the_destination` in
`tests/cluster/test_vm_migration_faults.py`.
`test_guest_holds_its_volume_after_an_outage_that_outlasts_post_copy` in `tests/cluster/test_vm_post_copy.py` is expected to fail. The source's gateway cannot keep the volume
for that guest, because QEMU's calls and exit are the same after a save, which must release it.
