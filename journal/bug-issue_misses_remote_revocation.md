# `cluster issue` refuses a name that was revoked without `--dir`

Status: open

Found by a model that tested the operator's tools.

**Symptom.** Another administrator revokes a certificate that is not a gateway's, without the cluster directory. `cluster issue`
then refuses the name with "already exists".

**Cause.** For those roles `IssueCertificates` reads only the directory's `certificates.txt`, which lacks the revocation.

**Fix.** No fix has been tried yet. One option: read etcd's list before refusing a name.

**Test.** `test_issue_after_revocation.py` in `tests/cluster`, which is expected to fail.
