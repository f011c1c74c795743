# `export` wrote only part of a grown volume

Status: fixed

A model that tested backups found it. `volume export` exited 0 with a truncated image if the volume grew while the
command waited for its FIFO, or if etcd had just been restored from before a resize.

**Cause.** The command took the size from the record that it read before it attached.

**Fix.** It takes the size from the layout that the attach adopted from the replicas, and checks a block device's
capacity again. `volume verify` had the same mistake, and now waits until the record has the replicas' layout.

**Test.** `test_images.py::test_export_has_the_size_of_a_volume_that_grew_while_it_waited`.
