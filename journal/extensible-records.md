# Records that can grow

## Problem

The codec of release 0.1 is positional, and decoding must consume every byte. Layouts are nested in the middle of
messages and of replica metadata, and their hashes and signatures cover the encoded bytes. One new field would have made a
mixed cluster unable to talk, and every stored signature invalid.

## Options

They were compared on paper. Only the last was built.

| Option | Verdict |
|---|---|
| A length before each struct, from version 2 on | Every encode and decode takes a version. A layout has two encodings, so each signature and hash changes at the switch, and every write carries the lengths. |
| Optional fields at the end of a record | Works only for the outermost struct. A layout and the elements of a list cannot grow. |
| Protocol Buffers for version 2 | Version 1's codec stays for old data, so each type is described twice. The encoding is not canonical, which hashes need. |
| Tagged extensions after the record's fields, each naming its struct by preorder index | Chosen. |

An extension with its default value is omitted. So a record that uses no new feature has exactly its version 1 bytes, no
decoder needs a version, and signatures stay valid. "Write only version 1 until the switch" becomes "set no extension".

A decoder drops an extension that it does not know, and would then compute another hash. That cannot happen to a layout,
because a field is set only once every process supports it ([format-switch.md](format-switch.md)).

## Announcing a version

A store of 0.1 rejects any change to `Hello`, but ignores its frame's tag, so a client puts its version there. A store
then omits extensions in replies to old clients. Clients never omit them: a request is sent before the store has answered
the hello, and a layout that silently lost its grants would be worse than a closed connection.

A store used to close a refused connection at once. A request that was still on its way then caused a reset, which
discarded the error that named the versions. It now waits up to 250 ms for the client to close.
