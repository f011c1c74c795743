# How connections reach a volume's thread

## Problem

A volume has one writer, and buffers have non-atomic reference counts, so all of a volume's
connections must be on one thread. But the volume's name is known only at the end of the NBD
handshake, and `NBD_OPT_GO` must be able to fail with a message and let the handshake continue.

## Options

None of the rejected options was built.

| Option | Why not |
|---|---|
| Leave a connection on the thread that accepted it, and pass requests to the writer's thread | Two cross-thread messages per request, and shared buffers |
| Hash the volume name to a thread | 8 volumes on 4 threads are spread evenly in under 4% of cases, and the busiest thread sets the rate |
| Move the socket when `GO` arrives, and attach there | A refused `GO` has to move the socket and the handshake state back |
| Attach first, then move the socket | Chosen |

## Decision

One loop accepts, negotiates and talks to etcd. `GO` asks the least loaded thread to attach and gets
a handle that keeps the session alive. Only then does the socket move, with its unread and unsent
bytes. Destroying the handle cancels the attach, which covers a client that gives up while the
volume has no quorum. The handshake knows only `ExportProvider`, and the export knows only
`ExportConnection`, so another front end needs neither changed.

Every `GO` asks the catalog first, so that it sees a resized or re-created volume. Only when etcd
fails or takes over 250 ms does it use the layout of the attached volume. An attached volume is
closed as deleted only on the evidence of a tombstone: a missing record may mean that etcd has lost
its data.

The default of one thread per 8 cores is a judgment, not a measurement: the cores belong to the VMs,
and each thread has its own store connections, so more threads mean smaller batches.

## Cost per request

With a stream and a volume that do nothing, batches of 32 requests of 4 KiB, and a busy machine, the
NBD layer took 80 to 120 ns per write and 100 to 150 ns per read, with no allocation once the request
table had grown. A callback holds a pointer and an index into that table, which fits the inline
storage of `std::move_only_function`. The same table gives the slow-request log its oldest request,
from one timer per busy connection.

`NBD_CMD_FLAG_NO_HOLE` does not write blocks of zeros. Its purpose is that later writes cannot run
out of space, which placement already ensures unless the operator overcommits, and writing them
would cost three copies and the journal space for every block that a guest zeroes.
