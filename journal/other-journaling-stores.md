# What other journaling stores do, and what we took from them

**Problem.** A journal, a dirty map and flushers are an old design, and its failures are on record. We
wanted to meet them on paper first. The figures here are those projects' own claims; we did not
reproduce them.

| System | What it does | Taken | Left |
|---|---|---|---|
| Vitastor, original store | A ring journal, an ordered dirty map and flusher coroutines on one io_uring thread. It updates a metadata block for each flushed write | One thread per disk. The new tail is durable before space is reused. Reclaiming waits for readers | The third device write. A replay that stops at the first bad checksum, and so takes damage for the end of the log |
| Vitastor 3 | Logs metadata only, and overwrites 4 KiB in place after recording the new checksum | Append metadata changes, and compact later | In-place writes, which need atomic 4 KiB writes and leave no log for a peer to replay |
| Ceph | A replication log of bounded length. A replica behind its tail is backfilled by a scan | A lagging peer never pins space without limit | A replication log apart from the write-ahead log: our journal is both |
| TigerBeetle | Tells torn entries from damaged ones with a second ring of headers, and fetches doubtful ones from peers | The distinction, redundant superblocks, and a seeded simulator with a faulty disk | The second ring, which costs a write. Each of our headers records the durable position instead |
| DRBD | One bit per 4 KiB while a peer is away | That granularity for resync, in a compressed bitmap | The activity log, which costs a metadata write whenever a cold extent is touched |
| OpenZFS | Delays writers along a continuous curve of the dirty bytes, as a rate and not per request | The curve | A hand-set scale. We measure the flush rate |
| Crucible | Replaced its delay curve with permits, because the curve did not bound the queue | A window beside the curve | Acknowledging before a write is durable |
| Alibaba EBS3 | Many volumes share a journal, which only recovery reads | Both: flushes and dirty reads use the copy in RAM | An append-only block region and its garbage collection |
| LevelDB | One failed sync fails all later writes | That rule | A throttle that sleeps and then stops |

Vitastor's peers compare version lists and Crucible replays from the client's RAM, so neither keeps
uncommitted or peer-needed entries in a shared ring. We do, which is the reason for [spill](spill.md)
and for the change record in [flush order](flush-order.md).
