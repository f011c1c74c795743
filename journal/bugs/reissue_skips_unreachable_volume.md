# `cluster reissue` left out the grant of an attached volume

Status: fixed

A model that tested the operator's tools found it. The volume's nodes were paused, the command exited 0, and after its
restart the gateway was refused the volume.

**Cause.** A volume whose replicas did not answer counted as not attached.

**Fix.** The command fails before it replaces a certificate if a volume has no quorum of answers and no grant for the
gateway. An unavailable volume therefore delays a reissue.

**Test.** `test_certificate_procedures.py::test_reissue_fails_while_it_cannot_tell_what_is_attached`.
