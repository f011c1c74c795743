# The first administrator could not be revoked

Status: fixed

A model that followed operators' procedures found it. Each revocation with `--dir` was also audited under that
administrator's name.

**Cause.** `--dir` replaced `--config`, and the first certificate is not in a subdirectory.

**Fix.** With `--dir`, the command keeps the credentials of a selected administrator of the same cluster, and also
looks at the directory's own certificate.

**Test.** `test_certificate_procedures.py::test_another_administrator_revokes_the_first`.
