# Importing images that are not raw

## Problem

0.1 recognized seven signatures, at offset 0 of a file only. Anything else became a useless volume, with
exit code 0.

## Options for the conversion

| Option | Assessment |
|---|---|
| `qemu-img convert` to a temporary file | It needs the image's full space once more. |
| `qemu-img convert` to the volume's NBD URI | It needs a gateway, which would have to export an incomplete import. |
| `qemu-img map`, and reading the file directly | Compressed clusters have no offset, and cloud images are compressed. |
| `qemu-img convert` to a socket pair | Chosen. An NBD server that offers only writes needs no negotiation and about 70 lines. With `--target-is-zero`, unallocated ranges are never sent. |

The converted writes can start and end inside a 4 KiB block (a qcow2 file with clusters of 512 bytes), so
they go to the writer as byte ranges.

## References to other files

`qemu-img info` leaves a backing file closed, so its output decides that case. It opens VMDK extents, and
older versions open a qcow2 data file, so those two are read from the header first. A VMDK with the
sparse signature and a capacity of 0 is a descriptor too. The tests put a FIFO in place of the referenced
file. The header check and qemu-img read the file at different times, so it must not change in between.

## What failed

We expected `qemu-img convert` to fail on a truncated file, or `qemu-img check` to cover every format.
Half of a qcow file imported with exit code 0: the missing part reads as zeros, and qcow and VHD have no
check. Now the check runs where it exists, a VHD must end with its footer, and a VDI must hold its
allocated blocks. That still missed [several truncations](bugs/truncated_image_imports.md).

A fixed VHD is a raw disk and a footer. The footer counts only if it states the size of the rest of the
file, so a raw disk that happens to end with a smaller VHD is still raw. In a pipe it arrives last, and the
volume is then deleted.
