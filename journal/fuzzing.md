# Fuzzing past checksums and handshakes

**Problem.** Random bytes fail the first CRC32C, and a well-formed message does little unless it fits the epoch, seq and request
id of a live exchange. A fuzzer that only sends bytes would test the frame header and nothing behind it.

## Decision

- **Wire protocol.** A real writer and three real stores run in the simulator behind a proxy. The input drives the workload and
  names a future message and a field to change, which the proxy finds through `VisitFields`. The messages around the change are
  therefore valid, and a new message type needs no fuzzer code.
- **Disk format.** The executable defines ISA-L's `crc32_iscsi` as a constant, and changes integers in the metadata blocks of real
  images. The product has no fuzzing switch, and the fuzzer knows nothing about the layout.
- **NBD.** The first version started with no connection and closed its clients right after the last step. In 28,000 runs it never
  completed a block status request. It now starts from established connections and runs the simulation between steps.

## Results

On a machine with a load of up to 57 on 32 cores, no target found a defect:

| Target | Runs with both sanitizers | Runs with only checks and library assertions |
|---|--:|--:|
| `nbd` | 58,000 | |
| `request` | over 1,000 | 44,000 |
| `reply` | over 1,000 | 47,000 |
| `disk` | 4,400 | 129,000 |

To see whether the targets can fail, three checks were removed: entry validation in recovery, the seq check of received entries,
and the validation of read replies. From empty corpora and without sanitizers, `disk` failed after 5 s, `request` after 2 s and
`reply` after 1 s.

The cluster targets are slow: under AddressSanitizer they make 5 to 20 runs/s, and without it 80 to 270. Store recovery reads
several MiB, and AddressSanitizer maps every large buffer afresh. These runs are far too few to call the parsers exhausted.
