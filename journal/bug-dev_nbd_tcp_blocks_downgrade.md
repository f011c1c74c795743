# `dev up --nbd-tcp` prevents a return to release 0.1

Status: open

Found by a model that tested upgrades and node management.

**Symptom.** After `dev up --nbd-tcp`, release 0.1 cannot start that local cluster. Each `dev` command of 0.1
fails on the unknown key, although the cluster is at format version 1.

**Cause.** `SaveDevLayout` writes `nbd_tcp` into a `dev.toml` of version 1.

**Fix.** No fix has been tried yet. One option: keep the flag in another file.

**Test.** `tests/reproductions/upgrade/dev_nbd_tcp_blocks_downgrade.py`, which is expected to fail.
