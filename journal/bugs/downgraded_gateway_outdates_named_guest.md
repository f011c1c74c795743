# A downgraded gateway outdates a guest with a named attachment

Status: fixed

Found by a model that tested the store. No release had it.

**Symptom.** A gateway was restarted with release 0.4 before the format upgrade. An upgraded gateway then refused each migration of its VMs with named attachments as outdated.

**Cause.** The VM's file listed the named disk among the others, with a placeholder for its version. Release 0.4 copied that into the token.

**Fix.** Files and tokens have such disks under the key `named_disks`, which release 0.4 ignores and drops.

**Cost.** None.

**Test.** `test_vm_migrates_after_the_downgrade_of_its_gateway` in `tests/cluster/test_vm_upgrade.py`.
