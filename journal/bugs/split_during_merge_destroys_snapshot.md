# A split into shards during a merge destroys blocks of the older snapshot

Status: fixed

Found by a model that tested the store.

**Symptom.** A snapshot is deleted, and the nodes restart with a higher `max_shard_count` during its merge. The scrub then finds damaged blocks of the
older snapshot, at times the same ones on all three replicas. It took about 200,000 mapped extents to hit the window in every run.

**Cause.** The split boots the whole store, and encodes its state in steps between which other tasks run. The merger and the flusher were among them. They
moved blocks and freed extents after the deltas had been encoded, and the split then installed the earlier state.

By reading, the same concurrency could record an index whose tail was unwritten. The encoding also takes each replica's pending checkpoint changes, which a
later round of the old log would have missed.

**Fix.** The boot for a split starts no merger. The flusher stops for good at a full checkpoint, and repeats that checkpoint if a round has followed it. The
state is encoded only then. The merge continues in the next boot.

**Cost.** None.

**Test.** `SnapshotTest.P9SplitDuringAMergeKeepsTheOlderSnapshot` of the store.

**The reproduction.** The first reproduction's set-up can fail since compactions are paced, because a full checkpoint may come first. This version, which only its author has checked, holds; with the smaller tmpfs it showed the bug on release 0.4:

```diff
@@ -2,7 +2,7 @@

 Steps: three stores with one shard each hold a volume with the snapshots "first" and "second", and a second volume
 with 200,000 mapped extents. "second" is deleted. The nodes are stopped with SIGTERM before the merge has finished
-(with --control: afterwards), get `max_shard_count = 8`, and are started. There is no fault. It needs 4 GiB of memory.
+(with --control: afterwards), get `max_shard_count = 8`, and are started. There is no fault. It needs 7 GiB of memory.
 Expected: "first" is unchanged, and no replica finds damage in it.
 """
 from read_load import *
@@ -25,9 +25,13 @@
     pids, deadline = {name: cluster.pid(name) for name in cluster.nodes}, time.monotonic() + 20
     command = cluster.spawn(WALBD, "--config", cluster.path("walbd.toml"), "snapshot", "delete", "volume", "second", "--yes")
     time.sleep(3 if IS_CONTROL else 0)
+    counts = dict.fromkeys(cluster.nodes, 0)
     while watchers and time.monotonic() < deadline:
         for name, watcher in list(watchers.items()):
-            if any(watcher.layout.read_checkpoint(0, watcher.positions[0] + count * BLOCK) for count in (7, 8)):
+            while record := watcher.layout.read_checkpoint(0, watcher.positions[0]):  # A full one has many blocks.
+                watcher.positions[0] += len(record)
+                counts[name] += 1
+            if counts[name] > 7:
                 os.kill(pids[name], signal.SIGTERM)
                 del watchers[name]
     assert wait_for(lambda: not any(map(cluster.alive, cluster.nodes)), 60, 0.1), "the nodes did not stop"
@@ -46,7 +50,7 @@

 def main():
     settings = NODE_SETTINGS + "\nscrub_bytes_per_second = '1G'\nscrub_interval_seconds = 1000"
-    with Cluster(journal="64M", store="900G", tmpfs_size="6G", node=settings) as cluster:
+    with Cluster(journal="64M", store="900G", tmpfs_size="9G", node=settings) as cluster:
         cluster.create("volume", f"{DATA_MIB}M")
         cluster.create("large", "800G")
         handle = cluster.connect("large")
```
