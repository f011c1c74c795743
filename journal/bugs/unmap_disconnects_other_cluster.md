# `unmap` removes the device of another cluster's volume

Status: fixed

Found by a model that read the code.

**Symptom.** A host uses two clusters that both have a volume of one name. `volume unmap --force` with the configuration of one disconnects the device of the other, which loses its unwritten data.

**Cause.** A device is found by its volume's name, and its export name has no cluster id. `map` and `unmap --if-fenced` compare the volume's id, and were not affected.

**Fix.** `map` records the cluster in `/run/walbd-map`, and both commands refuse the device of another cluster. `unmap --force` must work without etcd, so it cannot ask the catalog.

**Cost.** None. A device that release 0.4 has mapped has no such record, and neither has one from a container with its own `/run`.

**Test.** `test_unmap_spares_the_device_of_another_cluster` in `tests/cluster/test_host_device.py`.
