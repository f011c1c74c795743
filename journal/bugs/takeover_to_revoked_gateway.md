# `takeover` accepted a revoked gateway

Status: fixed

A model that tested the operator's tools found it. The running client lost the volume to a gateway that could not
attach it.

**Cause.** The command checked only the gateway's record, which a revocation keeps.

**Fix.** `takeover` and `handover start` refuse a gateway without an unrevoked certificate.

**Test.** `test_certificate_procedures.py::test_revoked_gateway_is_no_destination`.
