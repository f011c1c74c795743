# A gateway exits if its socket's directory is missing

Status: fixed

Found by a model that tested release 0.1 or read its code.

**Symptom.** A gateway that is started by hand exits if `/run/walbd` is missing. The default directory is gone
after each boot.

**Cause.** Only the systemd unit creates it.

**Fix.** The gateway creates the directory of each Unix socket in `listen`, but not that directory's parents.

**Test.** `test_gateway_creates_the_directory_of_its_socket` in `tests/cluster/test_process_environment.py`.
