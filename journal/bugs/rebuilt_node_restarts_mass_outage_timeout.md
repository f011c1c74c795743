# A rebuilt node restarted the timeout of a mass outage

Status: fixed

Found by a model that tested a fleet.

**Symptom.** The rebuild of a lost rack stopped for another hour whenever one of the dead nodes had no replica left.

**Cause.** Any fall of the number of dead nodes with replicas was taken for a return, and cleared every timer.

**Fix.** Only an answer of a store that was down restarts the timers, once for each store in a mass outage, so that a node in a crash loop postpones nothing. An expired timeout stays expired until its own store answers.

**Cost.** When power returns after more than an hour, the replicas of the nodes that start last get successors meanwhile. Those are dropped if the node returns before they are complete.

**Test.** The `OutageTracker` tests of `repair_plan_test.cc`. One of them had required that a return restarts an expired timeout, and now requires the opposite.
