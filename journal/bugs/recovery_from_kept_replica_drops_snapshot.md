# A recovery from a kept replica deletes its snapshots

Status: fixed

Found by a model that tested the store.

**Symptom.** `force-recover --from` a kept replica deleted a snapshot that this replica had, and the plan did not mention it.

**Cause.** The survivor got the record's snapshot settings, under which its own markers counted as deleted.

**Fix.** `MergeSurvivorLayout` adopts the snapshots of a survivor from the other side of a fork, with their names. The volume also takes the survivor's size if that is larger.

**Cost.** A snapshot that both sides had, and that was deleted after the fork, returns. The plan names it.

**Test.** `OnlyAKeptReplicaBringsBackSnapshotsThatTheRecordLacks` in `tests/sim/scenarios/recovery_content_test.cc`.

**The reproduction.** The first script expected the health `ok` while a snapshot has no copy. It passes with this change. A model that did not write the fix has checked it.

```diff
@@ -47,2 +47,8 @@
         note(cluster.run_checked("volume", "force-recover", "db0", "--from", kept_id, "--yes", "--client-stopped").text)
+        if not IS_CONTROL:
+            # The plan has named the loss of nightly. The health is degraded until the operator gives that snapshot up.
+            assert wait_for(lambda: all(replica["current"] for replica in cluster.replicas("db0")), 60)
+            assert cluster.status()["health"] == "degraded"
+            cluster.run_checked("snapshot", "delete", "db0", "nightly", "--yes")
+            cluster.run_checked("volume", "discard-kept", "db0", "--yes")
         assert cluster.healthy() and cluster.read_bytes("db0") == b"C" * 4 * MIB
```
