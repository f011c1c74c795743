# The upgrade's `gateway remove` revokes running gateways

Status: fixed

Found by a model that tested deployment and access control.

**Symptom.** `gateway remove` of a 0.1 gateway's old name, which `status` advises, cuts off every gateway that
uses that certificate. A renamed gateway's old registration delays the switch, and `status` advises removing
it. That revokes the certificate of that name for good. The I/O of all gateways that run with it stops, with
`Health: ok`.

**Cause.** `RemoveAndRevokeGateway` revokes by name, and nothing records which certificate a gateway of 0.1
uses.

**Fix.** A gateway with a certificate of 0.1 states that certificate's name in its record. `gateway remove`
leaves a certificate that another gateway states, or that one of an earlier release may have, and says so. A
reissued certificate is revoked only when no gateway states it.

**Test.** `test_removal_of_a_former_name_keeps_the_certificate` in `tests/cluster/test_certificate_names.py`. The other
script was `upgrade_step_revokes_running_gateway`.
