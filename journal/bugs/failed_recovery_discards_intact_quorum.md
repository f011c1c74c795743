# After a failed `force-recover`, an intact quorum had to be discarded

Status: fixed

**Found by** a model that tested backup and restore.

**Symptom.** `force-recover` chose a lagging replica and failed. The other two returned with every write. A second run kept the
lagging one, did not mention them, and the controller deleted them.

**Cause.** The first run records the new members before it reaches any replica. The second treated the other two as former
members, which counted only if no member had a complete copy.

**Fix.** A former member with a higher log wins, unless the best member has committed under a later layout than the former member's.
That also applies to an interrupted recovery whose new replicas exist, as long as no writer has reached them. The statement lists
every former member that answers, with its log position.

**Cost.** None. The second run is still a forced recovery: it loses no write, but a VM must be restarted.

**Test.** `ForcedRecoveryTest.UnfinishedRecoveryYieldsToAHigherLogThatReturns`. The simulator's checker now requires the highest log among
members and former members.
