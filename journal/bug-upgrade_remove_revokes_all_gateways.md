# The upgrade's `gateway remove` revokes running gateways

Status: open

Found by a model that tested deployment and access control.

**Symptom.** `gateway remove` of a 0.1 gateway's old name, which `status` advises, cuts off every gateway that
uses that certificate. A renamed gateway's old registration delays the switch, and `status` advises removing
it. That revokes the certificate of that name for good. The I/O of all gateways that run with it stops, with
`Health: ok`.

**Cause.** `RemoveAndRevokeGateway` revokes by name, and nothing records which certificate a gateway of 0.1
uses.

**Fix.** No fix has been tried yet. One option: publish the certificate's id in each gateway's record, and do
not revoke one that is in use.

**Test.** `tests/reproductions/field/upgrade_remove_revokes_all_gateways.py` and
`tests/reproductions/upgrade/upgrade_step_revokes_running_gateway.py`, which are expected to fail.
