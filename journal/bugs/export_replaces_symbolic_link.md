# `export` replaced a symbolic link

Status: fixed

A model that followed leads from the source found it. A dangling link was replaced by the image. So was a link to
`/proc/self/fd/1` if the standard output was an unlinked file, which then got nothing.

**Cause.** `weakly_canonical` resolves neither link, and `rename` does not follow one.

**Fix.** The command follows the links itself. It writes in place if their last name is not the file that they lead to.

**Test.** `test_images.py::test_export_follows_symbolic_links`.
