# Discards of clones exceed the gateway's memory limit

Status: open

Found by a model that tested the system at its limits.

**Trigger.** Plain use: clones with many discards in flight, as from `fstrim` or the `discard` mount option. A brief loss of the quorum
makes it certain.

**Symptom.** 128 clones of one image are attached to a gateway with the default limits. Each submits 128 discards of 4 KiB. The script
pauses two nodes for 3 s, and with `--no-fault` none. Expected: the gateway stays below 1.31 GiB. In the script's control, whose volumes are
no clones, it reaches 40 MiB. Observed: its `VmHWM` is 4,352 MiB with the pause, and 4,310 MiB without any fault, for 64 MiB of discarded
ranges. At 256 KiB a request, one NBD connection can hold 256 MiB, and one volume takes 256 connections.

**Cause.** `src/writer/clone_overlay.cc`: `RunDiscard` allocates and fills 256 KiB of zeros for each discard or write-zeroes request, and
keeps them until the request completes, even if it inherits no block. `GetMemoryCost` (`src/gateway/export_connection.cc`) charges such a
request 1 KiB.

**Related.** The same request also keeps its own copy of the ancestors' block list (`SlicePage`, `src/writer/snapshot_source.cc`), as does a
block status request of a clone. That is uncharged too (by reading).

**Attempts.** None. An untried fix: share one constant buffer of zeros, and cut the list to the request's range.

**Test.** `tests/reproductions/limits/clone_discards_exceed_gateway_memory.py` is expected to fail. It uses 64 clones.
