# `import` dropped the end of an intact VHD

Status: fixed

A model that tested backups found it. A VHD of VirtualBox or Azure lost its last sectors, with exit code 0.

**Cause.** For most creators, qemu-img 7.2 takes the size from the CHS geometry, which is rounded down.

**Fix.** Every qemu-img command opens a VHD with `force_size_calc=current_size`. An image of Virtual PC, whose guests saw
only the geometry, now gets a slightly larger volume.

**Test.** `test_image_formats.py::test_vhd_keeps_the_sectors_beyond_its_geometry`.
