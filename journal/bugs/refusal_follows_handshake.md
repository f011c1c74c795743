# A refused vhost-user destination sometimes started

Status: fixed

**Symptom.** A QEMU 7.2 with `-incoming` and no `dbus-vmstate` object must fail to start. In 6 of about 1,900 starts it did start, with a closed connection.
One run of the test suite failed on it.

**Cause.** The gateway refused a device only after it had handled every message that had arrived. If the request for the configuration had waited for the volume's size,
its reply ended the handshake first. By reading, so could a front end that sent each message before the gateway looked for the next.

**Fix.** The gateway decides before that reply, and directly after the first message of a handshake. None of 7,200 starts then succeeded.

**Test.** `test_destination_without_the_object_does_not_start`. It does not force the race.
