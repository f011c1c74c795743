# `node adopt` reported a fence that did not hold

Status: fixed

Also reproduced by `adopter_downgrade_revives_old_holder`. Models that tested upgrades and the operator's tools found them.

## Symptom

An adoption without `--force` exited 0, and acknowledged writes later read back old:

- The new node had the old one's host name. The gateway kept its connection to the old holder.
- Before the format switch, the new node returned to release 0.1. The old holder took the store back.

## Cause

The fence is a change of the address in each layout, so an equal address changed nothing. And until the switch, only etcd's claim records
an adoption, which release 0.1 drops.

## Fix

In both cases `adopt` says that it cannot fence, and needs `--force`, by which the operator states that the old node is off. A disk that is
adopted by force starts [unverified](known3_old_disk_votes.md), once the cluster has switched.

## Cost

An operator's step: another address, the end of the upgrade, or `--force`.

## Tests

`DiskCopyTest.R17AdoptionAtTheHoldersAddressNeedsForce`, `R17FencedAdoptionCanBeRepeated` and
`MovedDiskTest.R17AdoptionBeforeTheFormatSwitchNeedsForce`.
