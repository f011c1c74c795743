# A store whose first MiB was zeroed was formatted at once

Status: fixed

A model that tested upgrades and node management found it. No check of its volumes came first.

**Cause.** A device was blank if its first and last MiB were zeros, and a store's last 2 MiB always are.

**Fix.** A device with a journal batch in the 4 MiB after the header is not blank.

**Test.** `test_foreign_signatures.py::test_store_with_a_zeroed_header_is_left_unchanged`.
