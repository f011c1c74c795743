# `dev up --nbd-tcp` prevents a return to release 0.1

Status: fixed

Found by a model that tested upgrades and node management.

**Symptom.** After `dev up --nbd-tcp`, release 0.1 cannot start that local cluster. Each `dev` command of 0.1
fails on the unknown key, although the cluster is at format version 1.

**Cause.** `SaveDevLayout` writes `nbd_tcp` into a `dev.toml` of version 1.

**Fix.** The option is the empty file `nbd-tcp`. The key that release 0.2 wrote is still read, and the next `dev up` moves it.

**Cost.** A `dev up` of release 0.2 needs `--nbd-tcp` again.

**Tests.** `test_node_returns_to_release_0_1_after_dev_up_with_nbd_tcp` and `test_nbd_port_of_a_directory_of_release_0_2_stays_open`.
