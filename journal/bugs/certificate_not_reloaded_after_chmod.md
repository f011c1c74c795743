# A refused certificate was not loaded after the advised `chmod`

Status: fixed

A model that followed operators' procedures found it. The process kept its old certificate.

**Cause.** It compared modification times, which `chmod` and `chown` leave alone.

**Fix.** It compares the inodes' change times.

**Test.** `test_certificate_procedures.py::test_refused_certificate_is_loaded_after_a_chmod`.
