# A controller that the stores refuse kept leading

Status: fixed

Two models found it: with a revoked certificate, and with an expired one (`expired_controller_keeps_leading`). Nothing
was repaired, although a valid standby ran.

**Cause.** The election needs only etcd, which does not check revocations and keeps an open connection after the expiry.

**Fix.** A controller resigns, and does not compete, while its certificate is revoked or expired. A leader that merely
cannot reach the stores still leads.

**Test.** `test_certificate_procedures.py::test_revoked_controller_yields_to_the_standby` and
`ControllerTest.LeaderYieldsWhileItsCertificateIsInvalid`.
