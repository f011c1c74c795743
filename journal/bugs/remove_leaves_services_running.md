# The services keep running after the package is removed

Status: fixed

Found by a model that tested the package under libvirt.

**Symptom.** The services keep running after the package is removed. All three keep serving, and after a
reinstallation `systemctl restart` fails.

**Cause.** With `--no-start --no-stop-on-upgrade`, debhelper writes no `prerm` and no `daemon-reload`.

**Fix.** A `prerm` script stops the units when the package is removed.

**Test.** `test_package_removal_stops_the_gateway_and_an_upgrade_does_not`.

**Reproduction.** The script's container inherited a Docker image's `policy-rc.d`, which forbids the stop in `prerm`. The
adapted script removes the container's copy.
