# A rebuild renamed a clone's parent

Status: fixed

**Found by** a model that tested the store.

**Symptom.** A script created an empty volume under the name of a parent whose record was lost. `catalog rebuild ID` then renamed the parent, and its clone's
reads waited after the next moves.

**Cause.** The name counted as free, the rebuild spared only volumes with a client, and a clone found its parent only by name.

**Fix.** The name is [reserved](lost_record_passes_for_fenced.md). The rebuild reports `name_conflict` for a parent, and clones find it [by
id](restore_orphans_clones.md).

**Cost.** None.

**Test.** `LostRecordTest.RebuildDoesNotRenameAParent`.

**The reproduction.** The first script required that the empty volume is created, which is now refused. It passes with this change. A model that did not write the fix has checked it.

```diff
@@ -23,12 +23,16 @@
         # A provisioning script does not find its image, and creates it again.
-        run_logged(cluster, "volume", "create", "debian", "--size", "1M", "--if-not-exists", check=True)
+        # Changed: the creation may be refused. The parent must then return under its own name.
+        is_shadowed = run_logged(cluster, "volume", "create", "debian", "--size", "1M", "--if-not-exists").returncode == 0
         run_logged(cluster, "catalog", "rebuild")
-        if not IS_CONTROL:
-            run_logged(cluster, "catalog", "rebuild", parent_id)
-        run_logged(cluster, "volume", "delete", "debian", "--yes", check=True)
-        names = {volume["id"]: volume["name"] for volume in get_json(cluster, "volume", "list")}
-        if parent_id in names:
-            run_logged(cluster, "volume", "rename", names[parent_id], "debian")
+        if not is_shadowed:
+            assert get_json(cluster, "volume", "info", "debian")["id"] == parent_id
         else:
-            run_logged(cluster, "catalog", "rebuild", parent_id, check=True)
+            if not IS_CONTROL:
+                run_logged(cluster, "catalog", "rebuild", parent_id)
+            run_logged(cluster, "volume", "delete", "debian", "--yes", check=True)
+            names = {volume["id"]: volume["name"] for volume in get_json(cluster, "volume", "list")}
+            if parent_id in names:
+                run_logged(cluster, "volume", "rename", names[parent_id], "debian")
+            else:
+                run_logged(cluster, "catalog", "rebuild", parent_id, check=True)
         cluster.show()
```
