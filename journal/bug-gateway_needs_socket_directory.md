# A gateway exits if its socket's directory is missing

Status: open

Found by a model that tested release 0.1 or read its code.

**Symptom.** A gateway that is started by hand exits if `/run/walbd` is missing. The default directory is gone
after each boot.

**Cause.** Only the systemd unit creates it.

**Fix.** No fix has been tried yet.

**Test.** `tests/reproductions/field/gateway_needs_socket_directory.py`, which is expected to fail.
