# A very large `node_down_timeout_seconds` overflows

Status: open

Found by a model that tested upgrades and node management.

**Symptom.** With `node_down_timeout_seconds` above 1.5 billion, a rack outage replaces replicas at once. The
largest accepted value acts like zero when many nodes are down.

**Cause.** `OutageTracker` multiplies the timeout, which overflows 64-bit nanoseconds.

**Fix.** No fix has been tried yet. One option: saturate the product.

**Test.** `tests/reproductions/upgrade/large_timeout_overflows.py`, which is expected to fail.
