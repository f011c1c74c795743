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

## Details as of release 0.4

### Import and export

```sh
walbd volume import db0 debian.raw                  # creates db0
walbd volume import db2 debian.qcow2 --format qcow2
zstd -dc debian.raw.zst | walbd volume import db1 - --size 10G
walbd volume export db0 backup.raw
walbd volume export db0 - | zstd -o backup.raw.zst
```

Both commands talk to the stores directly, need no gateway, ignore rate limits, wait while the volume
has no quorum, and draw a progress bar on a terminal. Holes and 4 KiB blocks of zeros become holes.
They keep the volume while a pipe stalls.
An export is raw. An import is raw unless it has `--format`.

| | Import | Export |
|---|---|---|
| File | The volume gets its size, rounded up to 4 KiB. | Written sparsely, with mode 0600. An existing file needs `--overwrite`. A symbolic link is followed. |
| Block device | Likewise. | Needs `--overwrite`, and must be large enough and not mounted. Zeros are written too. |
| Pipe | Needs `--size`. Fewer or more bytes are an error. | Zeros are written too. |
| Refused if | The volume exists. | The volume is attached or has an open handover. |
| After an error, SIGINT or SIGTERM | The volume is deleted. | No file appears, and an old one stays. |
| After SIGKILL or a power cut | The volume is listed as `import incomplete` and cannot be attached or exported. Importing again replaces it. | `FILE.partial-XXXXXX` remains. |

An export to a block device or a pipe is complete only if the exit code is 0.

#### Other formats

`import` never converts on a guess. It refuses these formats by name, in a pipe too, unless `--raw`
asks for the bytes unchanged. An ISO image, a LUKS volume and a disk that only holds such files are raw.

| Format | How to import it |
|---|---|
| qcow2, qcow, QED, VDI, VHDX, VMDK, Parallels | `--format` with the name in lower case |
| VHD, dynamic or fixed | `--format vpc` or `--format vhd` |
| gzip, bzip2, xz, LZMA, lzip, lzop, lz4, zstd, compress | Decompress it into a file or a pipe |
| tar, OVA, OVF, cpio, zip, 7z, RAR, WIM, Android sparse, Proxmox VMA, Partclone, Ceph RBD export, Bochs, cloop, DMG | Extract the disk with the format's own tool |

`--format` runs `qemu-img` (the package `qemu-utils`) on a file or a block device, not on a pipe. It
makes no temporary copy, and the volume gets the image's virtual size. It refuses an image that fails
`qemu-img check`, a differencing VHD, a VMDK descriptor whose extents qemu-img misreads, and an image whose file or any local file that it refers to is
truncated. A raw backing file may have any size.

An image can name any file or URL as its backing file, its external data file or a VMDK extent, and
would then copy that into the volume. Such an image is refused before anything opens the other file.
Pass `--follow-references` only for an image that you trust, and import an untrusted one from a path
that its owner cannot write to.

### Measurements

These figures are release 0.1's. One 32-core AMD EPYC VM ran everything, with `walbd dev up --gateways 2 --journal-size 512M` and the
images on tmpfs. Other work kept its load average near 30, so an idle machine is faster.

| Command, range of three runs | Import | Export |
|---|--:|--:|
| 16 MiB of random data | 0.16 to 0.18 s | 0.09 to 0.10 s |
| 2 GiB of random data | 4.0 to 4.2 s | 2.8 to 3.2 s |
| 100 GiB, of which 1 GiB is data | 2.2 s | 1.3 to 1.6 s |
| 2 GiB by `qemu-img convert -n -W -m 16` through NBD | 4.2 to 4.8 s | |

Each command keeps 16 MiB in flight, and is limited by its one thread, mostly in the kernel.

| Limit | fio through NBD for 4 s | Rate |
|---|---|--:|
| `--iops 500` | 4 KiB `randrw`, depth 1 | 499.9 /s |
| `--iops 5000` | 4 KiB `randrw`, depth 32 | 4,992 /s |
| `--bandwidth 100M` | 256 KiB `write`, depth 8 | 99.99 MiB/s |
