# Commands that run late

A command or an API request can be paused at any step, while others repeat it, write, and reuse its names. Release 0.4 assumed that nothing happens meanwhile.

## The rules

1. **A name stands for one volume id for a whole command** (`CommandScope`). `ReadVolumeRecord` binds it at the first read, and `InspectVolume` and
   `ConfirmLayout` read through it, so no operation carries the id itself.
2. **Read, confirm the requester, and commit on what was read.** A change commits in one of two registers. `CommitVolumeRecord` compares the record's revision, and
   `RunOwnershipCommand` compares the ownership record's epoch. Both confirm the client's connection in between. If the client gives up after that, its repetition
   changes the register, and the late commit fails. This is why an unchanged setting still gets a new generation.
3. **An undo removes only what its own attempt made and nobody has confirmed.** Undoing and finishing steps name their object by id, and skip rule 2.
4. **A controller finishes or cancels whatever stays in a record** (`OperationFinisher`, and `GarbageCollector` for creations and deletions).

A rollback spans both registers: etcd obliges a controller to finish it, and only the replicas know whether a client has written. `BeginRollback` therefore
records twice, with an epoch in between.

`PausePointTest` found two paths that the first version of these rules missed. A creation that fell back to a fresh survey built a `ClusterAccess` without the
scope, and `GetVolumeStatus` read the record again by name, so an attachment command could reach a new volume.

## Options that were rejected

- **A request id or a version from the client.** No existing client sends one, so the default would stay unsafe.
- **Dropping a request whose connection is closed on arrival.** A pause can fall after that check.
- **A maximum age for requests.** A frozen machine does not know for how long it was frozen, nor for how long the request was in the network.
- **Trusting the socket's state.** A partition also delays the client's close. Unless the API listens only on loopback, the controller sends an empty TLS record,
  which an open socket acknowledges and a closed one resets. The NBD server uses the same probe. TLS libraries limit consecutive empty records, so a
  byte of the response's `HTTP/1.1 ` follows every 16 of them.
- **One record for a rollback, void if the volume's version has changed.** A takeover or a forced recovery also changes the version, and would expose a partly
  restored volume.
- **A snapshot cancels a flatten.** Periodic backups would keep a long flatten from ever finishing.

## What remains possible

- A request whose client has left, and that nobody repeats, may still commit once on the unchanged state. Its client was told nothing else.
- A command that is paused before it has read its volume cannot be told from one that starts later.
- A command has no connection to confirm. `SuspensionWatch` assumes that its operator has given up once the process has not run for 10 s. After a shorter pause,
  or on a machine whose clock stopped too, it may still make its own change on its own volume, such as a grant that was repeated and then ended. It discards no
  write from after its inspection, and deletes no later snapshot of the same name. Kill a command before giving up on it.
