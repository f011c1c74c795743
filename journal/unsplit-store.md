# The rate of an unsplit store

**Problem.** A store of format version 3 has one [shard](shards.md), and so one thread. That is every store during a rolling upgrade. It took a third of the writes of release 0.3, whose
[relays](device-threads.md) used up to five threads.

## Where the time goes

Shares of the saturated thread under the load of `node-closed`, from one profile each on a busy Xeon:

| Part | tmpfs | Loop device |
|---|--:|--:|
| `send` of the acknowledgement. On loopback, over half of it is the peer's receive path | 32% | 34% |
| Writes to the device | 16% | 11% |
| `recv` | 9% | 10% |
| Decryption | 4% | 4% |
| The block hash | 1.6% | 1.4% |
| The XOR of the parity block | 1.0% | 1.2% |

The first suspects were the parity block of version 3 and the hash. Neither matters. The thread does the work of any shard.

## Options

An idle 32-core EPYC, 200 volumes of 2 MiB, a journal of 512 MiB. The variants were switched in the running node, for three steps of 1 s each. Cells are thousands of writes/s.

| | Loop device | ext4 | tmpfs |
|---|--:|--:|--:|
| One thread | 45/47/45 | 42/39/43 | 61/51/50 |
| 64 sockets in an iteration instead of 16 | 49/51/52 | 46/42/47 | |
| **The kernel's workers submit the block writes** (`IOSQE_ASYNC`) | 53/47/53 | 52/45/49 | |
| They also submit the journal writes | 55/52/52 | | |
| **A second thread sends**, in a prototype that polled | 81/79/72 | 60/59/63 | 106/104/97 |
| The last two, and 64 sockets | 82/84/105 | 70/71/76 | |
| Release 0.3 on four to five cores, in an earlier series | 116/121/122 | 88/93/89 | 136/161/184 |

The limit of 16 sockets stays, because [a saturated core needs it](tail-latency.md#a-saturated-core). Journal writes stay on the thread, because a client waits for them.

## Decision

A store with one shard and more than one core *offloads* both system calls, but only in iterations whose events have waited for 200 µs. The loop still encrypts, and owns all state. `SendWorker` receives
a descriptor and sealed bytes, and sleeps otherwise. The loop executes a job itself when it has time, or when the stream has more bytes or closes, so a worker without a core cannot stall a connection.

The built version against one thread, in alternating runs of 2 s on five cores of a busy Xeon. Compilers delayed the devices in those runs, and it was not timed on an idle machine.

| | Loop device | ext4 | tmpfs |
|---|--:|--:|--:|
| One thread | 69/56/52 | 42/54/40 | 71/66/71 |
| Offloading | 55/64/67 | 61/51/73 | 104/110/80 |

**Release 0.3's rate is not reached.** Receiving, decryption and the replicas' logic remain on one thread, and moving the first two is the relay. A network card makes a send cheaper than loopback
does, so the gain between machines will be smaller. That was not measured.
