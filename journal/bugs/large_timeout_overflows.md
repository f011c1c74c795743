# A very large `node_down_timeout_seconds` overflows

Status: fixed

Found by a model that tested upgrades and node management.

**Symptom.** With `node_down_timeout_seconds` above 1.5 billion, a rack outage replaces replicas at once. The
largest accepted value acts like zero when many nodes are down.

**Cause.** `OutageTracker` multiplies the timeout, which overflows 64-bit nanoseconds.

**Fix.** The timeout saturates at 20 years.

**Cost.** None.

**Test.** `RedundancyTest.LargestTimeoutDoesNotOverflowInAMassOutage`.
