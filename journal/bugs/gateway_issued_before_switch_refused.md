# No gateway can be added after the last one of 0.1 is removed before the switch

Status: fixed

Found by a model that tested upgrades and node management.

**Symptom.** Removing the last 0.1 gateway before the switch makes gateways that 0.1 issues afterwards
unusable. etcd refuses such a gateway, and the newer release issues none until the switch.

**Cause.** `FindDueRevocations` removes the shared etcd user without checking the format version.

**Fix.** No revocation becomes due before the switch.

**Test.** `test_release_0_1_issues_a_gateway_after_its_last_one_was_removed` in `tests/cluster/test_certificate_names.py`.
