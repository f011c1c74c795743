# A fenced device joins a later attachment of its name

Status: fixed

Found by a model that read the code.

**Symptom.** After an attachment was deleted and created again, the keeper of its fenced `map --attachment` device reconnected, and the device continued with
its outdated cache.

**Cause.** The device's export name had only the attachment's name.

**Fix.** From format version 5 on, `map` puts the attachment's id into the export name. A repeated `map` and `unmap --if-fenced` compare it too.

**Cost.** A device that was mapped earlier keeps its export name until it is mapped again.

**Test.** `test_fenced_device_does_not_join_a_later_attachment_of_its_name` in `tests/cluster/test_host_device.py`.
