# A gateway that missed `force-recover` kept writing to the discarded replicas

Status: partly fixed

**Found by** a model that checked client histories.

**Symptom.** A partition separated a gateway and two replicas from the rest. After `force-recover`, two clients wrote the volume, and the
first one's acknowledged writes were lost.

**Cause.** The recovery fences only the survivor. The other two remain a quorum of the old layout.

**Fix.** Nothing can reach them, so the command refuses while the members that do not answer form a quorum, unless the operator passes
`--client-stopped`. It needs no statement if their nodes refuse connections and every gateway holds its lease: those replicas are
not running, and a gateway without a quorum reads the record again.

**What remains.** A firewall that rejects the command's connections, but not the gateway's, looks like stopped nodes while the gateway
still reaches etcd. A lease on the volume would close that, but attached volumes must keep working without etcd.

**Cost.** An operator's step: the flag is needed if a lost node's host is off, or any gateway is down.

**Tests.** `ForcedRecoveryTest.QuorumBehindAPartitionIsDiscardedOnlyIfTheClientIsStopped`, `test_gateway_without_a_lease_needs_the_statement` and
`test_client_that_reaches_the_other_two_replicas`, whose case `reject` is expected to fail.
