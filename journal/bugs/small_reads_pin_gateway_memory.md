# Small requests pinned the gateway's receive buffers

Status: fixed

Found by a model that tested the NBD front end (`nbd/small_reads_pin_gateway_memory`), and for writes by one that
stress-tested release 0.1 (`earlier/pinned_chunks`).

**Symptom.** One client that read no replies added 1.5 GiB to the gateway with 6 MiB of two-byte reads. Each 4 KiB write that
waited for a rate limit beside a busy volume held 256 KiB.

**Cause.** A payload was a slice of a 256 KiB receive chunk, which all streams of a loop share. The limits counted the slice,
and the slice kept the chunk allocated.

**Fix.** `Buffer::Compact` copies a slice whose allocation is over a quarter larger than it. The NBD connection does that to each write's payload, and copies such
replies into its send queue. The writer does it to a read's answer that waits for its confirmation, or for the other pieces of its request.

**Cost.** One more copy of each small NBD payload, and one allocation for each small write. It was not measured.

**Tests.** `test_unread_replies_to_small_reads_pin_no_receive_buffers` and `test_rate_limited_writes_pin_no_receive_buffers` in `test_memory_limits.py`.
