# A new leader suspended a rebuild

Status: fixed

Found by a model that tested a fleet.

**Symptom.** After a change of the leader, a running rebuild stopped for another 10 minutes, or 60 in a mass outage.

**Cause.** The outage timers were in the leader's memory.

**Fix.** The leader writes the age of each outage to `/walbd/outages`, without a lease. Its successor continues those whose stores miss its first survey. Time without a leader is not counted, and no clocks are compared.

**Cost.** One write to etcd for each survey while a timeout runs. An entry that a restore of etcd brings back can start a replacement early, which loses no data. The deficits of flapping nodes still start again with a new leader.

**Test.** `ControllerTest.NewLeaderContinuesARebuildAtOnce` and `SuccessiveLeadersContinueTheTimeoutOfADownNode`.

**Seen once.** A node that returns and stops again while no controller runs continues its earlier outage, so it was replaced after 7.6 s of a 20 s timeout.
