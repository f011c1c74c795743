# A test created a volume before the controller had confirmed the catalog

Status: fixed

Found by CI.

**Symptom.** `test_node_enables_authentication_after_a_loss_without_a_controller` failed in 6 of 24 runs on a loaded machine. `volume create` exited with `the catalog is unconfirmed`.

**Cause.** After a loss of etcd's data, the catalog permits no creation until a controller has confirmed it. A controller does that about 70 ms after it reports its readiness, and the test did not wait for it. With a controller that is paused most of the time, a second race showed: the test stopped the controller before it had recorded the third node in an epoch, so the catalog could not be confirmed.

**Fix.** The test waits until `walbd status` reports a confirmed catalog. The fixtures return a cluster only once its epoch has all nodes. The harness also puts a failed command's stderr into the first line of its message, because CI had not recorded it.

**Test.** The test itself.
