# `cluster renew` wrote certificates with the umask's mode

Status: fixed

A model that followed operators' procedures found it. They had mode 0644 or 0666.

**Cause.** It used the function for ordinary text files.

**Fix.** It writes a file of mode 0600, syncs it and renames it.

**Test.** `test_certificate_procedures.py::test_renewed_certificate_is_private`.

A model that tried to break this fix found that a renewal by root then took the file from its owner (`renew_changes_owner`). The new
file now keeps the owner: `test_renewal_by_root_keeps_the_owner`.
