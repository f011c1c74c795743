# Deploying from one inventory

## Problem

A review deployed ten machines from the manual. It took one `cluster issue` for each role, ten hand edits of the generated files, and a
hand-written unit for etcd. The goal was one file, and at most two commands a machine after the package.

## Options

Only the chosen option was built, so the others have no measurements.

| Question | Option | |
|---|---|---|
| Who copies the files? | A command that logs in to every machine | Rejected: it would be a configuration manager, with its own authentication, retries and partial failures |
| | Machines fetch their keys from a controller | Rejected: the CA key would have to be online, and a first machine still needs a secret |
| | `cluster apply` writes one directory for each machine. The operator copies it, and runs `walbd-setup-machine` | Chosen. Any tool that copies files works, and the CA key stays on one machine |
| What does a second `apply` do? | Write everything again | Rejected: new keys would have to reach every machine |
| | Issue only missing servers, rewrite only changed files, and list the changed machines | Chosen |
| A server leaves the inventory | Revoke it | Rejected: a typing error would cut a node off |
| | Remove its link, and say that its certificate stays valid | Chosen |
| Does the setup restart services? | Yes | Rejected: a loop over the machines would stop two replicas of a volume at once. It only starts what is not running |
| How does a node get its disks? | By kernel names, or the group `disk` | Rejected: names change at a boot, and the group reaches every disk |
| | A udev rule by serial number or UUID | Chosen. A disk with neither is refused |

## Checks

`tests/cluster/test_inventory.py` applies inventories, and refuses invalid ones. The udev rule was only checked against a stub of `udevadm`,
because the test machines have no disk with a serial number.

## Auditing

Certificates are signed without etcd, which does not exist yet at the first `apply`. A ledger in the cluster directory alone would be invisible to other
administrators, and a connection to etcd would add its timeout to every offline command. So the line waits in a file, and the next command that connects
with that directory's configuration moves it to etcd. `node format` is not audited: a node's certificate may not write the log.
