# A truncated image was imported with zeros for its end

Status: fixed

A model that tested backups found it, with the scripts `truncated_image_imports` (a qcow2, VMDK or Parallels file that
ends inside its last cluster) and `truncated_referenced_file_imports` (a short backing, data or extent file). The manual
already listed a truncated qcow version 1 image as unnoticed.

**Cause.** qemu-img reads beyond the end of a file as zeros. walbd relied on `qemu-img check`, which looks only at the
named file, tolerates a partial last cluster, and does not exist for qcow.

**Fix.** `image_integrity.cc` runs the check on each image of the backing chain, and requires every range in
`qemu-img map` to lie within its file. The map alone misses a file that ends inside an L2 table, whose clusters then look
unallocated, so the L1 tables of qcow and qcow2 are compared with the file's size too.

A raw backing file may legally be shorter than its overlay, so its truncation cannot be detected. A file behind a URL gets
only `qemu-img check`.

**Cost.** One more pass over the image's metadata.

**Tests.** In `test_image_formats.py`: `test_truncated_image_is_refused`, which no longer skips qcow,
`test_image_that_ends_inside_its_last_cluster_is_refused`, `test_image_that_ends_inside_its_last_l2_table_is_refused`,
`test_truncated_referenced_file_is_refused` and `test_vmdk_with_several_extents_is_checked_in_each_file`.
