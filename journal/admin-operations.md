# One library of administrative operations

## Problem

The command line held the audit lines, the checks of gateways' names, the rules for a read-only volume, and the steps of an evacuation and of
a named attachment. A second front end, such as an API, would have had to repeat them. Creation, resize, settings, drains, maintenance and the removal of
nodes were not audited at all.

## Options

None was measured.

| Option | Why not |
|---|---|
| Audit inside the functions of `controller/admin.h` | The controller, the simulator and `walbd bench` call them too, and an evacuation would write a line for each inner step |
| A class with one method for each operation | A request could not be built, stored or decoded before it runs |
| An error type of its own | `ErrorCode` already separates the cases on which a caller acts. A second type would need a mapping in every operation |

## Choice

Each change is a struct with an overload of `ExecuteOperation` (`admin/operations.h`). It validates, audits, and prints nothing. An operation that needs
a confirmation takes the result of a query, such as `FindLayouts` or `PlanForcedRecovery`, so the operator confirms exactly what runs.

`volume create --count` writes one audit line, because 100,000 would displace the log. Every audited change costs two more etcd transactions.

## Left in the command line

- Issuing and revoking certificates, which need the cluster directory and its CA key.
- The first steps of `catalog rebuild` and `catalog restore`, which restore etcd's users from the configuration.
- The copy of an image, and the completion or deletion of an interrupted import. Only its creation is an operation.
- The temporary volumes of `walbd bench`, which are not audited.

Some messages name the command line's options. [The contract for programs](rest-api.md) has since given each `ErrorCode` a name and an exit status.

## How long the commands of release 0.1 took

`bench/time-commands /dev/shm/walbd-times` measures these wall times, in ms. The small case is a local
cluster of 4 nodes and 10 volumes, and the large one has 30 nodes and 5,000 volumes, all empty and
detached. The rows from `volume create` to `volume delete` use one more volume, of 100 GiB or 16 TiB,
with 256 MiB of data in 256 evenly spaced pieces.

| Command | Small | Large |
|---|--:|--:|
| `dev up`, with journals of 64 MiB | 624 | 1,274 |
| `volume create --count`, all volumes | 80 | 845 |
| `status` | 62 | 158 |
| `status --json` | 72 | 228 |
| `top --count 1 --interval 0.1` | 175 | 160 |
| `volume list` | 83 | 212 |
| `volume info` | 79 | 82 |
| `volume attach-args` | 48 | 59 |
| `volume set` | 68 | 91 |
| `volume handover start` | 67 | 72 |
| `volume handover end` | 56 | 79 |
| `node list` | 68 | 180 |
| `node safe-to-stop` | 98 | 201 |
| `node maintenance start` | 60 | 60 |
| `catalog rebuild --dry-run` | 95 | 221 |
| `volume create` | 80 | 128 |
| `volume import` | 1,522 | 1,095 |
| `volume verify` | 593 | 474 |
| `volume export` | 587 | 1,605 |
| `volume resize`, by 4 KiB | 64 | 62 |
| `volume delete` | 240 | 195 |
| `node drain --wait`, about 8 or 500 replicas | 1,214 | 8,515 |
| `volume delete NAME...`, all volumes | 80 | 5,546 |
| `dev down` | 84 | 172 |

The figures are release 0.1's. Each is the median of three runs, except in the first two and the last three rows, which ran
once. Stores and images were on tmpfs, on the 32-core VM of [performance](../docs/performance.md), while other
work kept its load average at 41 to 45. Starting the process takes about 20 ms of each figure. An export
asks for the allocation of 1 GiB at a time, so holes cost it about 65 ms per TiB.
