# After a crash in a move, a store on a full file system does not open

Status: fixed

Found by a model that tested the store.

**Trigger.** A combination: a node crashes between the third and fourth step of a shard move, and its file system is full at the next start.
By reading, a file system that fills at that step holds the move there until a restart.

**Symptom.** A read load starts a move. The node is killed once the target shard has checkpointed the replica. Another file fills its file
system. The node is started, and an unrelated volume is deleted. Expected: the store serves, as it does after the same kill without a move,
and the deletion frees its file system. Observed: the store never opens, so every volume on it is degraded. `status` says only `Connection
refused`. The deletion exits 0 and frees nothing there. The store serves 0.3 s after another file is removed.

**Cause.** `src/store/store_boot.cc` waits for the checkpoint that removes the source's copy, and that checkpoint needs a new block of the
sparse log. `src/store/extent_reclaimer.cc` skips moved replicas, so nothing reports the removal earlier.

**Related.** `src/store/checkpoint_log.cc` ([split_blocks_opening_on_full_file_system](split_blocks_opening_on_full_file_system.md)).

**Fix.** The store opens once that checkpoint has found the file system full, and the target serves the replica. The wait had protected two things: the target's
move id, by which a recovery ignores the source's copy, and the extents that this copy maps. Only a checkpoint can drop either. So the other shards write no
checkpoint until the source's is durable, and behave meanwhile as if their own had no space. A deletion discards its extents without one.

Keeping the moved replica offline was rejected, because its deletion might be the only way to free space. If two shards are sources, they would wait for each other,
so that store still waits to open. No release has moved replicas from two shards at once.

**Cost.** While the source's checkpoint has no space, no journal of the store is freed.

**Test.** `ShardMoveTest.StoreOpensOnAFullFileSystemAfterAPowerCutAtAnyWrite` and `ShardMoveTest.SourceThatWaitsForSpaceDoesNotRestoreADeletedReplica`.

**The reproduction.** The first reproduction needs a move under load, which only release 0.4 makes. A second model checked that this version is as strict:

```diff
@@ -4,8 +4,10 @@
 That node is killed when the target shard has checkpointed the replica (with --control: before any load). Another
 file fills its file system, and the node is started again. An unrelated volume is deleted.
 Expected: the store serves again, and the deletion frees its file system.
+Only release 0.4 moves a replica under load, so the cluster runs $WALBD_0_4 until the kill, and $WALBD starts the node.
 """
 from read_load import *
+from harness import WALBD


 def run_briefly(cluster, name):
@@ -39,7 +41,8 @@


 def main():
-    with Cluster(journal="64M", store="8G", node=NODE_SETTINGS, start=False) as cluster:
+    with Cluster(journal="64M", store="8G", node=NODE_SETTINGS, start=False,
+                 executable=os.path.abspath(os.environ.get("WALBD_0_4", "build-0.4/walbd"))) as cluster:
         mount_store_file_systems(cluster, 300)
         cluster.up()
         create_volumes_in_first_shard(cluster)
@@ -54,7 +57,7 @@
         fill_file_system(cluster.path(node, "disk"))
         count_starts = lambda: open(cluster.path(node, "log")).read().count(" serves ")
         start_count = count_starts()
-        cluster.start(node, wait=False)
+        cluster.start(node, wait=False, executable=WALBD)
         if not expect(wait_for(lambda: count_starts() > start_count, 40), f"the store of {node} serves within 40 s"):
             note(f"log of {node}:\n" + cluster.log(node, 3))
             cluster.show()
```
