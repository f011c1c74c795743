# The contract for programs, and the REST API

## Problem

A script could not tell "exists" from "etcd is down", could not repeat a creation, and needed the administrator's key.

## Exit statuses

| Option | Outcome |
|---|---|
| Distinct statuses always | Rejected. Release 0.3's manual promises 1, and 59 lines of our own tests and scripts compare with it |
| A flag of its own | Rejected. A program would need two flags for one contract |
| Distinct statuses with `--json` | Chosen. One existing test broke: a deletion of several volumes. Such commands and the checks keep 1 |

With `--json`, file descriptor 1 becomes stderr and the result goes to a duplicate. So no command can corrupt its JSON with a stray line.

A plain `volume create` of an existing name still fails, because scripts use that to elect a winner.

## Rename

The record's key moves in one transaction. Two things were not obvious:

- `ListVolumes` read its 16 key ranges at different revisions, so it could miss a volume that was being renamed. `catalog rebuild` would then give that volume a second
  record. It now reads one revision. The simulator's etcd had to learn to serve old revisions.
- After a restore of etcd, the controller kept the record's name, which would strand a VM that uses the new one. The first fix told a rename from `catalog rebuild`'s by the suffix of
  the name. The layout now records `rename_generation`.

## HTTP library

| Option | Outcome |
|---|---|
| cpp-httplib 0.11.4, which the design proposed | Rejected after reading its header, without a measurement. It has a thread for each connection, a listen backlog of 5 compiled into Debian's library, and its own TLS context, so reloading and revocation would exist twice |
| Boost.Beast's parser on our `Stream` | Chosen. The handshake, roles, reloading and revocation are those of every other connection, and the parser can be fuzzed. Beast bounds neither chunk extensions nor trailers, so we bound the request's bytes |

`openapi.json` is compiled in, and routes and validates the requests. A test checks every response against it, and that every operation has succeeded.

The API has its own thread, because the controller's loop spends long steps on surveys. The default port is any free one, kept in the controller's record: a fixed one
would collide between local clusters, and a key in the generated configuration would stop release 0.3 from starting after a rollback.

## Creations

60 nodes with 40,000 volumes on tmpfs, 64 connections, 4,000 creations. All on 10 cores, with a load average of about 50 from other work.

| Design | Creations a second | CPU of the nodes, ms each |
|---|--:|--:|
| Concurrent requests form batches for `CreateVolumes`, 4 at a time | 731, 650 | 1.7, 1.9 |
| One survey serves all creations for 1 s | 1,250, 1,352 | 0.8, 0.8 |

We expected etcd to be the limit. It was the survey of each batch: a store's statistics walk its replicas. A nearly full cluster, and any failure for lack of stores, falls back to a fresh
survey under the creation lock.

## Details as of release 0.4

### Conventions

- **Errors** are `{"error": {"code", "message"}}`, with the codes of the command line. Act on the code: `already_exists`
  and `conflict` both have status 409. An unknown path, parameter or field is `invalid_argument`.
- **Repeat a request** on any controller after status 503 or 504, or a broken connection. Controllers keep no state. A `PUT` returns an existing object that
  matches, and a `DELETE` of an absent one succeeds. Pass `id`, so that a late repetition cannot affect another volume of that name.
- **Pages** have up to `page_size` elements, from 1 to 1,000 and by default 100. A volume that keeps its name during a listing appears exactly once.
- **Limits:** a request has a header of 8 KiB and a body of 64 KiB, and must arrive within 5 s. Every operation answers when it has finished, and continues if its client disconnects. A controller has 1,024 connections, and closes one that is idle for 2 minutes.
  Concurrent creations share their work, so use many connections for many volumes.

### Speed

`bench/api /dev/shm/api` ran 60 nodes, etcd and the client on 10 cores of a 32-core VM, with 40,000 volumes on tmpfs. Other work kept its load average near 80.
Ranges are of three runs.

| | Result |
|---|--:|
| Read one volume, median and p99 | 1.3 ms, 6.6–7.5 ms |
| Create one volume, median | 6.5–6.7 ms |
| Create the 40,000 on 64 connections, one run | 1,009 a second |
| Create 2,000 more, with the 64 handshakes | 670–800 a second |
| A page of 100 volumes | 24–25 ms |
| A search of all labels, or `/v1/status` | 0.9–1.3 s |
| p99 of 5,000 writes a second: alone, beside 1,000 reads a second, and beside 990 creations a second | 4.6–8.5 ms, 5.0–7.9 ms, 6.6–9.6 ms |

The other work dominates the last row, so it cannot show an effect below a few milliseconds.
