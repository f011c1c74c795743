# No gateway can be added after the last one of 0.1 is removed before the switch

Status: open

Found by a model that tested upgrades and node management.

**Symptom.** Removing the last 0.1 gateway before the switch makes gateways that 0.1 issues afterwards
unusable. etcd refuses such a gateway, and the newer release issues none until the switch.

**Cause.** `FindDueRevocations` removes the shared etcd user without checking the format version.

**Fix.** No fix has been tried yet. One option: remove it only after the switch.

**Test.** `tests/reproductions/upgrade/gateway_issued_before_switch_refused.py`, which is expected to fail.
