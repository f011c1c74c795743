# QEMU 7.2 outdates the guest that it has just saved

Status: fixed

Found by a model that tested the store, on release 0.4.0.

**Symptom.** With a qcow2 image that has lazy refcounts or a persistent bitmap, a save succeeded and could never be restored.

**Cause.** QEMU 7.2 closes the image after it has taken the token, and those writes commit a new version. QEMU 10 closes it first.

**Fix.** The gateway reads the image's header, and refuses the token while the refcounts are dirty or a bitmap is in use. The VM keeps running, and the message names the
remedies. Reserving a version for the closing writes was rejected: nothing tells them from those of a resumed guest. A bitmap that QEMU has added and never stored is
invisible, so the first save after `checkpoint-create` still has the bug.

**Cost.** One read for each writable NBD disk at a switchover. Such an image migrates from QEMU 7.2 only under an unverified handover. `savevm` of it is refused on every
version, and so is a migration with a bitmap that a crash has left in use.

**Test.** `test_save_of_an_image_that_qemu_writes_at_its_close_fails_or_can_be_restored` in `tests/cluster/test_vm_migration_images.py`.

**The reproduction.** The first script required the save to succeed, which is now refused. It passes with this change, which accepts that refusal and so asks less. A model that did not write the fix has checked it.

```diff
@@ -2,2 +2,3 @@
 
+A refusal at the source that names the cause is accepted, if the guest keeps running and writing.
 `--bitmap` uses a persistent bitmap instead. `--control` uses a default qcow2 image.
@@ -9,3 +10,5 @@
 from vm import IS_CONTROL, Vm, run_main
-from vm_operations import create_cluster, create_volume, migrate_vm, restore_vm, try_write
+from vm_operations import count_log_lines, create_cluster, create_volume, migrate_vm, restore_vm, try_write
+
+REFUSAL = "lazy refcounts or a persistent bitmap"
 
@@ -31,2 +34,3 @@
         status = migrate_vm(vm, destination)
+        refusal_count = count_log_lines(cluster, "gateway0", REFUSAL)
         note("migration:", status, " ".join(destination.read_log().split())[:260])
@@ -41,3 +45,10 @@
                    capabilities=[{"capability": "return-path", "state": False}])
-        vm.save_to(cluster.root + "/state")
+        try:
+            vm.save_to(cluster.root + "/state")
+        except RuntimeError:
+            if IS_CONTROL or not 0 < refusal_count < count_log_lines(cluster, "gateway0", REFUSAL):
+                return "the migration or the save has failed without a reason"
+            if try_write(vm.disk, 2000, "c") != 0:
+                return "after the refused save, the guest cannot write"
+            return None
         vm.quit()
```
