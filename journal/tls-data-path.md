# Encrypting the write path

## The problem

Between hosts, a gateway encrypts each 4 KiB write three times and each store decrypts it once. Without
encryption a write costs the gateway about 10 µs, so the cipher and the copies around it decide how many
cores a real fleet needs.

All figures are from the 32-core EPYC VM while other work ran on it (load average 24 to 97), so rates
are low and noisy. CPU time per write is the steadier measure.

## The cipher

AES-128-GCM, one call per record, best of 30 rounds:

| Record | OpenSSL 3.0 (EVP) | Intel ipsec-mb 1.3 |
|---|--:|--:|
| 64 B | 0.40 µs | 0.05 µs |
| 4 KiB | 1.66 µs | 0.36 µs |
| 16 KiB | 6.48 µs | 1.32 µs |
| 16 KiB gathered from four headers and four payloads | 6.30 µs | 1.59 µs |

OpenSSL 3.0 does not use VAES. So the floor per write is 4.7 µs in the gateway with OpenSSL, and 1.2 µs
with ipsec-mb.

## Options

| Option | Result |
|---|---|
| Kernel TLS | Not measured: this kernel has no `tls` in `tcp_available_ulp`. |
| `SSL_write` and `SSL_read` on a memory BIO, with full records and one system call per batch (commit "Authenticate every connection with the cluster's certificates") | Below. A sent byte is copied three times: to gather a record, into OpenSSL's buffer, and out of the BIO. OpenSSL 3.0 also never changes keys, and a store's connection reaches AES-GCM's limit in minutes. |
| OpenSSL's handshake, then an own record layer on ipsec-mb | **Chosen.** Encryption gathers from the send queue and decryption writes to the receive buffer, so the cipher is the only copy. An idle connection keeps 2.3 KB of keys, and no `SSL` object. |

Three nodes on tmpfs with 64 MiB journals, 8 volumes of 16 MiB at depth 32 for 3 s, each build with and
without `--encrypt-local`, alternately, three runs each. The median, then the range:

| Build | Encrypted | Gateway, µs a write | Each node, µs a write | Writes/s | 1 MiB writes, MiB/s |
|---|---|--:|--:|--:|--:|
| `SSL_write` | no | 9.8 (9.6-11.1) | 7.8 (7.7-9.1) | 68k (62-98) | 531 (516-621) |
| `SSL_write` | yes | 20.0 (18.8-22.7) | 13.6 (13.1-14.7) | 48k (46-56) | 153 (123-176) |
| Own records | no | 10.4 (9.9-11.8) | 8.1 (7.7-9.2) | 69k (58-76) | 432 (400-485) |
| Own records | yes | 13.2 (12.7-13.5) | 9.5 (8.7-9.8) | 66k (63-70) | 241 (203-325) |

Encryption added 10.2 µs in the gateway and 5.8 µs in each node, and now adds 2.8 and 1.4 µs. By the
first table, the cipher accounts for about 3.5 µs of the gateway's gain; the rest is the copies and
OpenSSL's work per record. The two were not measured apart.

A profile of the gateway and one node with encryption shows the cipher at 13% of the samples for 4 KiB
writes and 20% for 1 MiB writes, and libc, which has the remaining copies, at 3%. That explains only part
of the drop for 1 MiB writes; the rest was not found. One run of `bench/run depth-1 depth-1-tls` gave
means of 51 and 64 µs (load average 24), a larger gap than the cipher's time.

## The price

The record layer is about 300 lines of security code that OpenSSL would otherwise own. It supports one
cipher suite. Its tests exchange records of many sizes, padding, tickets and key updates with OpenSSL, and
change every bit of a record. The black-box tests run it against GnuTLS (QEMU, libnbd) and Go (etcd).
OpenSSL 3.0 exports traffic secrets only through its key log callback. ipsec-mb exists only for x86-64.

## Details that mattered

- A batch is at most 32 records. If the socket takes only part of it, the rest is kept as ciphertext and
  the plaintext stays in the send queue, so queue limits and moving a stream between threads need no
  special case.
- The first version asked the receive buffer for room for a whole record beyond the message. Near the
  end of a large message that reallocated and copied it, and lost the payload's alignment. The buffer
  now reserves that room when it allocates.
