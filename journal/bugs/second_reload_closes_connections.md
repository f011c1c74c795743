# A second reload closed the NBD connections that had not resumed

Status: fixed

Found by a model that ran the black-box tests with randomly paused servers.

**Symptom.** `test_partial_request_and_unread_replies_are_kept` lost its connection in the second of two reloads.

**Cause.** After a reload, the gateway reports its readiness before the saved connections have attached their volumes. A reload in that interval saved only the attached connections, and closed the others.

**Fix.** A reload first waits until the saved connections have resumed, for up to 20 s. The gateway serves its other clients meanwhile.

**Cost.** A reload takes 20 s longer if a volume has had no quorum since the previous one. That volume's connections still close then.

**Test.** `test_reload_waits_for_the_connections_of_the_previous_one`.
