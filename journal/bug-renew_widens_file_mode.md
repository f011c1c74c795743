# `cluster renew` wrote certificates with the umask's mode

Status: fixed

A model that followed operators' procedures found it. They had mode 0644 or 0666.

**Cause.** It used the function for ordinary text files.

**Fix.** It writes a file of mode 0600, syncs it and renames it.

**Test.** `test_certificate_procedures.py::test_renewed_certificate_is_private`.
