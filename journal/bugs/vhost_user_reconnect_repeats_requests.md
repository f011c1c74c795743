# An immediate vhost-user reconnect repeats requests

Status: fixed

Found by a model that tested the store, on release 0.4.0.

**Symptom.** A front end that closed its socket and reconnected at once got duplicate completions and outdated reads. QEMU did not show it.

**Cause.** The new device read the rings and the in-flight table while the I/O thread had not yet seen the old connection's close, and still changed them.

**Fix.** A connection handles no message while a device of the same process and volume, whose peer has closed, is on an I/O thread. That thread returns it without waiting
for requests.

**Cost.** One more file descriptor for each attached device.

**Test.** `VhostUserReconnectTest.HandshakeWaitsUntilThePreviousDeviceHasStopped`.
