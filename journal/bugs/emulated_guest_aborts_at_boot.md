# QEMU 10 aborted while a test's guest booted

Status: fixed

Found by a model that ran the black-box tests on an overloaded machine.

**Symptom.** One boot of `test_database_survives_power_cuts_and_gateway_restarts` ended with ``iotlb_to_section: Assertion `section_index < d->map.sections_nb' failed``. The guest's last message was from the start of PCI enumeration.

**Cause.** The assertion is in QEMU's emulator, which KVM guests do not use. It most likely fails when one virtual processor changes the memory map while another accesses a device through an outdated TLB entry. That was not confirmed in QEMU's source.

**Fix.** The guests boot on one processor, and start the second once their drivers are loaded.

**Test.** None shows it reliably.
