# Identities, handshakes and etcd's access control

## The problem

A gateway runs on a VM host, the least trusted machine of a fleet. Its credentials must not be enough
to create or delete replicas, to write volume records, or to pose as a store or as etcd. Checking that
must cost a request nothing on one host, and 200 gateways that reconnect at once must not stall a store.

## etcd

| Option | Result |
|---|---|
| The JSON gateway with client certificates | The gateway calls etcd's own gRPC port with the member's certificate, so the client's identity is lost. With authentication on, etcd 3.4 refuses a client certificate that has a common name. Rejected from its documented behavior, without a trial. |
| The JSON gateway with passwords and tokens | A second secret per machine, a bcrypt and a Raft entry per login, and tokens that expire under a watch. Not built. |
| All writes through the controller | The controller would be needed for every node's lease and progress. Not built. |
| gRPC++ | 72 CPU-seconds to compile, and threads of its own. |
| **gRPC on nghttp2 and protozero, over the loop's own TLS stream** | Chosen. It is about the size of the libcurl code that it replaced. All requests share one connection, where libcurl opened up to 128, each of which would now need a handshake. |

Using the loop's stream also lets the client check etcd's *role*. A check of the host name would accept
a gateway's certificate for the same host.

The common name is the role, so etcd has five users and `cluster issue` works offline. A user per node
would stop one node from rewriting another's record, but issuing would need a running etcd, and every
change of users invalidates the requests in flight ("revision of auth store is old"). That error was
seen once right after the policy was applied, and is now retried.

etcd starts with authentication off, and nothing in its configuration file turns it on. A separate
setup command could be forgotten, leaving a cluster that works and is open. So the controller applies
the policy and only then records the cluster's id, which the other processes wait for.

etcd's peer port admits every certificate of its CA. `--peer-cert-allowed-cn` exists only as a flag in
3.4, and flags are ignored beside a configuration file. The peers therefore have a CA of their own.

## Handshakes

CPU time per end, 200 connections at once within one process, at a load average of 70 on 32 cores.
The handshake column is the best of nine runs; the two P-256 rows do the same public-key work, so their
difference shows the noise:

| Connection | Handshake thread | I/O thread, with connect and accept | Heap when idle |
|---|--:|--:|--:|
| No handshake | | 0.05 ms | 770 B |
| P-256, then plaintext | 0.68 ms | 0.06 to 0.11 ms | 770 B |
| P-256, encrypted | 1.00 ms | 0.08 to 0.11 ms | 3,120 B |
| Ed25519, encrypted | 0.70 ms | 0.07 to 0.13 ms | 3,140 B |
| RSA-2048, encrypted | 0.96 ms | 0.07 to 0.09 ms | 3,120 B |

The key types are within that noise of each other. P-256 was kept because
 every NBD client's TLS library supports it.

On the I/O thread, 200 handshakes would be 140 ms of work. Pacing them would still add 0.7 ms to the
requests behind each one. They run on one thread per process instead, and the I/O thread pays for an
eventfd. Session resumption was not built: it would keep a revoked CA's sessions alive, and connections
are long-lived.

## Plaintext on one host

The two sides agree by ALPN, inside the authenticated handshake, and either can veto it. OpenSSL reads
exactly its own records, so the socket can continue without it. In TLS 1.3 the client finishes before
the server has checked its certificate, and would read the server's alert as a corrupt frame. So it
waits for the server's `close_notify`, which costs one local round trip per connection.

The state lives in `SocketStream` as one pointer that is null for plaintext. A wrapping stream would
have added a virtual call to every send and receive, and a second queue.

## Layouts from a gateway

Roles alone left a gateway able to forge a volume's layout, because a replica adopts a newer one from an
attach. [Layout signatures](layout-signatures.md) prevent that.

## Expiry

Release 0.1 had no revocation list ([the later design](gateway-confinement.md)), because 600 nodes would have to receive it reliably, and etcd separately.
Short lifetimes without automatic renewal turn a forgotten task into an outage of every volume. The
default is therefore 10 years, with a metric, an alert and renewal without a restart.

## Details as of release 0.4

### Roles

A store checks the role for each message, and closes a connection that sends one it may not
(`src/protocol/authorization.h`). A client accepts only a `node` as a store and only an `etcd` as etcd.

| | `admin`, `controller` | `gateway` | `node` | `nbd-client` |
|---|---|---|---|---|
| Attach and write volumes | yes | granted ones | | through a gateway |
| Read blocks and a store's status | yes | of granted volumes | yes | |
| Fetch log entries, list and hash blocks | yes | | yes | |
| Create and delete replicas, set layouts | yes | | | |
| Read etcd | yes | `/walbd/`, except the audit log, the access policies and store progress | `/walbd/` | |
| Write etcd | yes | Its own record and report of a lost catalog epoch | Node records, store progress, the certificate list and reports of a lost catalog epoch | |
| NBD over TLS | `admin` | | | yes |

etcd takes a certificate's common name for the user's name. A controller creates the users and
enables etcd's authentication before it records the cluster's id, and nodes and gateways wait for that
id (`src/metadata/access_policy.h`). Every 5 s it restores missing users and turns authentication on again. walbd speaks
gRPC to etcd. The JSON gateway is disabled, because it cannot pass on a client's certificate.

```
etcdctl --cacert D/ca-cert.pem --cert D/cert.pem --key D/key.pem --endpoints https://HOST:2379 endpoint status
```

### Cost

Handshakes run on a thread that does no I/O for volumes, and a burst of outgoing ones on up to four.
Each has 5 s. A server has at
most 1,024 in progress, and ends the oldest to admit another. The benchmark rows `write-tls` and
`depth-1-tls` measure encryption (benchmarking).

### Limits

- An NBD client reaches every volume of each gateway that it can connect to. Any node can pose as another
  node, rewrite its record, or revoke any certificate.
- A gateway can read the names, sizes and members of all volumes in etcd, and with a certificate of release
  0.1 every key of walbd. etcd does not end a watch that a gateway opened before its revocation,
  until that member restarts.
- The controller restores a volume's record from a replica that is ahead of etcd. A modified node can
  therefore change the members, size and settings of a volume of which it has a replica. It holds the
  layout key, so together with a gateway's certificate it can do so, and grant itself access, for any volume.
- A modified gateway cannot change a layout, but it can ignore a volume's rate limits, read-only setting,
  handover and VM attachment, which gateways enforce. It can take the replicas of the volumes that it reaches
  out of service, and slow a store down with requests.
- With `encrypt_local = false` on both sides, a same-host connection is not protected after its handshake. A local
  user who takes the port of a stopped store could then relay a handshake and use the connection.
- etcd admits every certificate of the cluster from its first start, or from a loss of its data, until
  a controller has reached it. Without one, a running node starts to create the users after 7 to 14 s, and then enables authentication.
  After a restore, etcd admits revoked gateways until a controller has reached it. Its roles cover keys,
  users and membership. They do not stop a holder of a certificate from overloading it.
- Debian 12's etcd has published bypasses of its roles (known issue).
- Data on disks is not encrypted. Put a store on dm-crypt for that.
