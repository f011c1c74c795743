# Handovers added grants until the replicas refused the layout

Status: fixed

**Found by** a model that tested a deployment's access control.

**Symptom.** After about 60 handovers to gateways with long names, etcd had a layout of more than 8 KiB. No replica accepted it, and the volume could be neither attached nor changed.

**Cause.** Only `volume attach` checked the limit of 32 grants, and only the replicas checked the layout's size, after the commit.

**Fix.** Every change of settings checks the limit, and `CommitVolumeRecord` refuses a layout that a replica would refuse. A volume that already has more grants keeps them.

**Cost.** A handover to a 33rd gateway is refused until a grant is removed. A record that 0.2 has already made too large is not repaired: remove its key from etcd, and run `catalog rebuild`.

**Tests.** `LayoutLimitTest`.
