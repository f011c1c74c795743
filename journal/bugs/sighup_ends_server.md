# SIGHUP ended a server for good

Status: fixed

Found by a model that tested the package under systemd.

**Symptom.** A node, gateway or controller that received SIGHUP, as from a log rotation script, exited and was not restarted.

**Cause.** The signal had its default action, which systemd counts as a clean exit.

**Fix.** The servers ignore it.

**Cost.** A server that runs in a terminal continues when the terminal closes.

**Test.** `test_servers_continue_after_sighup` in `tests/cluster/test_process_environment.py`.
