# `import` dropped or repeated an extent of a VMDK descriptor

Status: fixed

A model that tested the operator's tools found it, with descriptors that it wrote itself. The command exited 0, and all data after
the extent had a wrong offset.

**Cause.** qemu-img 7.2 skips `ZERO` and `RDONLY` extent lines, and reads a line twice after a blank one, without an error.

**Fix.** The import reads the extent lines of each descriptor in the chain, and refuses the image unless they are the extents that
`qemu-img info` reports.

**Test.** `test_image_formats.py::test_vmdk_descriptor_is_imported_whole_or_refused`.
