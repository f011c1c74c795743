# Reconnecting evades the bandwidth limit

Status: fixed

Found by a model that tested NBD.

**Symptom.** A client that reconnects for each large request evades the bandwidth limit. `qemu-io` wrote 128
MiB in under 2 s with `--bandwidth 1M`.

**Cause.** The token bucket admits a request of any size and charges it afterwards. That debt ends with the
session.

**Fix.** The gateway keeps a volume's token buckets between sessions, until they have refilled. Another gateway, or a restarted
one, starts with full buckets.

**Test.** `SettingsTest.BandwidthDebtOutlastsTheSession`.
