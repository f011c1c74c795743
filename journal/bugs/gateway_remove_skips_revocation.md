# A half-finished `gateway remove` could not be repeated

Status: fixed

A model that followed operators' procedures found it. With etcd at its quota, the record was deleted and the
certificate stayed valid.

**Cause.** The second attempt stopped at the missing record.

**Fix.** Without a record, the command still revokes the name's certificates. It spares one of release 0.1, which may
run under another name; `cluster revoke` ends that.

**Test.** `test_certificate_procedures.py::test_interrupted_removal_of_a_gateway_can_be_repeated`.
