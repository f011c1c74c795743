# The services keep running after the package is removed

Status: open

Found by a model that tested the package under libvirt.

**Symptom.** The services keep running after the package is removed. All three keep serving, and after a
reinstallation `systemctl restart` fails.

**Cause.** With `--no-start --no-stop-on-upgrade`, debhelper writes no `prerm` and no `daemon-reload`.

**Fix.** No fix has been tried yet. One option: add a `prerm` that stops the units on removal.

**Test.** `tests/reproductions/libvirt/remove_leaves_services_running.py`, which is expected to fail.
