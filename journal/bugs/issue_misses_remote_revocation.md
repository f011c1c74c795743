# `cluster issue` refuses a name that was revoked without `--dir`

Status: fixed

Found by a model that tested the operator's tools.

**Symptom.** Another administrator revokes a certificate that is not a gateway's, without the cluster directory. `cluster issue`
then refuses the name with "already exists".

**Cause.** For those roles `IssueCertificates` reads only the directory's `certificates.txt`, which lacks the revocation.

**Fix.** Before it refuses a name, the command reads etcd's list, unless `--offline` is given or etcd does not answer.

**Test.** `test_issue_after_revocation.py`.
