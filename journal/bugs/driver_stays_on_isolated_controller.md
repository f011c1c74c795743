# The CSI driver stays on a controller that is cut off from etcd

Status: fixed

Found by a model that tested the API and its connectors.

**Symptom.** Every call failed for as long as one controller's packets to etcd were dropped, beside a healthy controller.

**Cause.** That controller answers 504, and the driver tried the next one only after 503.

**Fix.** The driver treats 504 like 503. It closes each connection before it tries the next controller, which makes the repetition safe.

**Cost.** None.

**Test.** `test_csi_driver_leaves_a_controller_that_is_cut_off`.
