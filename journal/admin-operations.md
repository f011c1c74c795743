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
