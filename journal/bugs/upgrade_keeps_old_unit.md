# The package upgrade kept 0.1's gateway unit

Status: fixed

Found by a model that tested libvirt hosts (`upgrade_keeps_old_unit`). After the documented upgrade, two NBD VMs wrote one volume.

debhelper adds no `daemon-reload` for units that it does not start. systemd kept 0.1's `ProtectProc=invisible`, so the gateway took both QEMUs
for plain clients. `postinst` now reloads the units.

Test: `test_package_upgrade_replaces_the_loaded_unit` in `tests/cluster/test_packaged_unit.py`.

Reproduction: the script waited for format version 2, and an upgrade now ends at version 3. The adapted script accepts both.
