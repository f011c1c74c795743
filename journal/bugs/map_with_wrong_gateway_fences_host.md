# `volume map` with another host's gateway fences that host

Status: fixed

Found by a model that tested the store, on release 0.4.0.

**Symptom.** The command failed, and had deleted the attachment of the other host's connected device.

**Cause.** It took every `map-` attachment of the named gateway for one of this host's earlier boots.

**Fix.** It first opens the old attachment's export through the local socket. Only the holder's gateway admits that, so success proves that the gateway is the
local one. A test for a connected client would have missed a device whose gateway was restarting.

**Cost.** One more attach in the first `map` after a reboot.

**Test.** `test_map_spares_the_attachment_of_another_host` in `tests/cluster/test_host_device.py`.
