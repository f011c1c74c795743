# A gateway that missed `force-recover` kept writing to the discarded replicas

Status: fixed

**Found by** a model that checked client histories.

**Symptom.** A partition separated a gateway and two replicas from the rest. After `force-recover`, two clients wrote the volume, and the
first one's acknowledged writes were lost.

**Cause.** The recovery fences only the survivor. The other two remain a quorum of the old layout.

**Fix.** Nothing can reach them, so the command refuses while the members that do not answer or whose store
has failed form a quorum, unless the operator passes `--client-stopped`. A first fix [exempted stopped
nodes](recovery_unnoticed_by_gateway.md).

**Cost.** An operator's step.

**Test.** `ForcedRecoveryTest.QuorumBehindAPartitionIsDiscardedOnlyIfTheClientIsStopped` and
`test_client_that_reaches_the_other_two_replicas`.

**Reproduction.** The script's `force-recover` is now refused. The adapted script then checks that the second gateway does
not serve the volume, and that the first client's writes outlast the partition. Its control kills the first gateway, and
passes the option.
