# Erasing foreign signatures

## Problem

0.1's forced format wrote four blocks of the first MiB and nothing at the end. `blkid` still reported a
former RAID member as one, md assembled two stores at the next boot, and it could copy one over the other.

## Options

| Option | Assessment |
|---|---|
| libblkid's probe and wipe | It needs a path, so the simulator could not run it, and it erases only what this host's version knows. |
| Zero the first and last MiB | It misses Promise's signature 3,087 sectors before the end, and allocates both ends of every sparse file. |
| Read both ends, and zero the blocks that are not zero | Chosen. It costs 3 MiB of reads in a format and 2.5 MiB in an open. |

## What the obvious fix missed

- A device's size need not be a multiple of 4 KiB, and `Device` rounds it down. The backup GPT and Intel's
  RAID signature are in the last two sectors, so they can lie outside every block. `ErasePartialBlock`
  reaches them without direct I/O.
- The last extent reached the end of the device, so a guest's own md superblock could land where the host
  looks for one. New stores leave the last 2 MiB unused. The journal's first 4 MiB, where libblkid also
  looks for LUKS2's second header and VMFS, still hold guest data; no rule assembles either at boot.
- The order matters both ways. A superblock that is written first stands beside a live RAID signature
  after a power cut. Erasing first damages an earlier store that is still valid. So only an earlier store
  is invalidated first.

## Stores that 0.1 formatted

They are cleaned at every open, after recovery has shown which extents are free. The device is open
exclusively, so no array uses it. The allocator takes the lowest extent first, so the last one is in use
only in a store that has been nearly full. Its bytes may then be a guest's, so the node only warns.

btrfs's mirrors at 64 MiB and 256 GiB stay, as after `wipefs`: only btrfs's repair tools read them.

## What a format writes and refuses in release 0.4

`bool is_formatted`, `u64 cluster_id`, `u64 store_id`, `u64 salt`, `u64 journal_size`,
`u64 checkpoint_log_size`, `u32 extent_count`. Extension 55 is the `u32` count of shards after the first, 56 the `u64` share of each of them in a mirror of the checkpoint log, and 57 the `u32` count of last extents that hold their slices.

The salt is random and never leaves the store. Every other record repeats it, so neither guest data nor
a record of an earlier format is accepted.

A format invalidates an earlier store's superblocks, zeroes the rest of the header and the trailer,
writes the superblocks with `is_formatted` false, fills the journal with blank sectors, writes an empty full checkpoint and the
roots, and sets `is_formatted` last. Without force it refuses a device that holds a store, or that has
a nonzero byte in its first or last MiB or a batch at the start of the journal, unless that is an interrupted format.

A superblock does not count if another program has taken the device over: the first sector has a boot signature, the
first copy is gone and the rest of the first 256 KiB has data, or a store of version 2 or later has md's signature at 4 KiB.

RAID members, partition tables and file systems keep their signatures in the first 512 KiB, the first
4 MiB of the journal and the trailer. Whenever a store opens, it zeroes the unused blocks of the first
512 KiB and of the trailer, which 0.1's format did not erase.

A format writes version 1. To raise the version, a store writes both copies of its properties and then
the superblocks, the one at offset 0 first. Each write is durable before the next, and all are before the
first record of the new version.
