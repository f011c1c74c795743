# Two procedures failed after a certificate was replaced

Status: fixed

Found by a model that tried to break the fixes of [revoked controllers](revoked_controller_leads.md) and of the
[first administrator](first_admin_not_revocable.md). No release has either bug.

**Symptom.** A controller that had loaded a new key stopped leading when its former certificate was revoked. `cluster reissue`
failed once the first administrator was revoked.

**Cause.** The controller checked the certificate of its start. Only `revoke` could act as another administrator than the directory's.

**Fix.** The controller checks its current certificate. Every `cluster` command that connects acts as the selected
administrator, if the directory's CA has signed that certificate.

**Test.** The first two of `tests/cluster/test_certificate_rotation.py`.
